package dev.semel.storage.rocks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Shares out the memory for key filters. Only a primary looks keys up, so a node with too many rows
 * for all its filters keeps those of the groups that it leads.
 *
 * @param toBuild the tables that may have a new filter, most wanted first
 * @param spareBytes what is left for filters that turn out larger than expected
 */
record FilterBudget(List<BucketTable> toBuild, long spareBytes) {
  /** Sizes and use change while they are sorted, so each is read once. */
  private record Claim(BucketTable table, boolean idle, long bytes) {}

  /** Call it after each flush. It gives up the filters that do not fit. */
  static FilterBudget share(long budgetBytes, List<BucketTable> tables) {
    List<Claim> claims = new ArrayList<>();
    tables.forEach(
        table -> claims.add(new Claim(table, table.countIdleFlush(), table.filterBytes())));
    claims.sort(Comparator.comparing(Claim::idle).thenComparingLong(Claim::bytes));
    List<BucketTable> toBuild = new ArrayList<>();
    long spareBytes = budgetBytes;
    for (Claim claim : claims) {
      BucketTable table = claim.table();
      if (claim.bytes() > spareBytes || (claim.idle() && table.hasGivenUpFilter())) {
        table.giveUpFilter();
      } else {
        spareBytes -= claim.bytes();
        if (table.wantsNewFilter()) {
          toBuild.add(table);
        }
      }
    }
    return new FilterBudget(toBuild, spareBytes);
  }
}
