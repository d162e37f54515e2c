package dev.semel.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.client.Keys;
import dev.semel.lab.load.Baskets.Basket;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.OrderNumber;
import dev.semel.larkfield.Order;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WorkloadTest {
  private final Workload workload = new Workload();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void customersFollowZipf() {
    Customers customers = new Customers(workload, 0, 1);
    int[] draws = IntStream.generate(() -> customers.draw(random)).limit(1_000_000).toArray();
    double all = weightOfFirst(workload.customers);
    for (int busiest : new int[] {1, 2, 100, 1_000_000}) {
      double share = IntStream.of(draws).filter(customer -> customer < busiest).count() / 1e6;
      assertThat(share).isCloseTo(weightOfFirst(busiest) / all, within(0.002));
    }
    assertThat(all).isCloseTo(40, within(1.0));
  }

  @Test
  void withNoSkewAllCustomersOrderAlike() {
    workload.skew = 0;
    workload.customers = 5;
    Customers customers = new Customers(workload, 0, 1);
    int[] draws = IntStream.generate(() -> customers.draw(random)).limit(1_000_000).toArray();
    for (int busiest = 1; busiest <= 5; busiest++) {
      int limit = busiest;
      double share = IntStream.of(draws).filter(customer -> customer < limit).count() / 1e6;
      assertThat(share).isCloseTo(busiest / 5.0, within(0.002));
    }
  }

  @Test
  void everyKeyHasOneShopper() {
    workload.customers = 1000;
    workload.oneGroup = true;
    List<String> keys = IntStream.range(0, 3).boxed().flatMap(each -> keysOf(each, 3)).toList();
    assertThat(keys)
        .hasSize(1000)
        .doesNotHaveDuplicates()
        .allMatch(key -> Keys.groupOf(key, 64) == 0);
  }

  @Test
  void shoppersGetWholeGroups() {
    workload.customers = 10_000;
    assertThat(IntStream.range(0, 4).boxed().flatMap(each -> keysOf(each, 4)))
        .hasSize(10_000)
        .doesNotHaveDuplicates();
    for (int shopper = 0; shopper < 4; shopper++) {
      List<Integer> groups =
          keysOf(shopper, 4).map(key -> Keys.groupOf(key, 64)).distinct().toList();
      assertThat(groups).hasSize(16);
    }
  }

  private Stream<String> keysOf(int shopper, int shoppers) {
    Customers own = new Customers(workload, shopper, shoppers);
    return IntStream.iterate(
            own.firstFrom(0),
            rank -> rank != Customers.SOMEONE_ELSES,
            rank -> own.firstFrom(rank + 1))
        .mapToObj(own::key);
  }

  @Test
  void ordersHaveTheReferenceShape() {
    List<Basket> baskets = baskets(200_000);
    int[] sizes = baskets.stream().mapToInt(basket -> basket.json().length).sorted().toArray();
    assertThat(sizes[sizes.length / 2]).isBetween(380, 430);
    assertThat(sizes[sizes.length - 1]).isBetween(5000, 8400);
    assertThat(baskets.stream().filter(basket -> (basket.facts() & Facts.BAD_CARD) != 0).count())
        .isBetween(5700L, 6300L);
  }

  @Test
  void ordersAreValidAndKeepOverAHundredBytesWhenCompressed() throws IOException {
    ObjectMapper json = new ObjectMapper();
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (DeflaterOutputStream out = new DeflaterOutputStream(compressed)) {
      for (Basket basket : baskets(1000)) {
        Order order = json.readValue(basket.json(), Order.class);
        assertThat(order.items().stream().mapToInt(item -> item.cents() * item.quantity()).sum())
            .isEqualTo(basket.cents());
        out.write(basket.json());
      }
    }
    assertThat(compressed.size() / 1000).isGreaterThan(120);
  }

  @Test
  void argumentsGiveTheSameWorkloadToAnotherProcess() {
    CommandLine.populateCommand(workload, "--rate=7", "--preload", "--retention=3m");
    Workload copy =
        CommandLine.populateCommand(new Workload(), workload.arguments().toArray(String[]::new));
    assertThat(copy).usingRecursiveComparison().isEqualTo(workload);
  }

  private List<Basket> baskets(int count) {
    Baskets baskets = new Baskets(random, workload.orderBytes);
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> baskets.next(OrderNumber.of(0, i)))
        .toList();
  }

  private static double weightOfFirst(int ranks) {
    return IntStream.rangeClosed(1, ranks).mapToDouble(rank -> Math.pow(rank, -0.9)).sum();
  }
}
