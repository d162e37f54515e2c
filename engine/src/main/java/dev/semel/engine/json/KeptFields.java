package dev.semel.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The unknown fields that one written value keeps. They are inserted into the bytes that its
 * classes wrote, since a tree would respell numbers and merge fields that have one name. Some may
 * be borrowed from other records, and only the end of the run shows whether their objects were
 * moved, or were copied from a record that still has them.
 *
 * @param <S> a record that lends fields
 */
final class KeptFields<S> {
  /** The field goes before {@code offset}. It has no lenders if it is the value's own. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Field<S>(int offset, String name, byte[] json, boolean isNull, Set<S> lenders) {}

  /** A lent field that may neither move nor be dropped. */
  record Doubt<S>(S lender, String field) {}

  private final byte[] value;
  private final List<Field<S>> fields = new ArrayList<>();
  private final Map<S, String> whyNotMoved = new LinkedHashMap<>();
  private final Set<Doubt<S>> doubts = new LinkedHashSet<>();

  /** Those that a read of the value was not shown, and so cannot pass on to its next version. */
  private final Set<Doubt<S>> withheld = new LinkedHashSet<>();

  KeptFields(byte[] value) {
    this.value = value;
  }

  void add(WrittenObject object, String name, TokenBuffer field, Set<S> lenders)
      throws IOException {
    byte[] json = Mappers.PLAIN.write(Map.of(name, field));
    fields.add(
        new Field<>(object.end(), name, json, field.firstToken() == JsonToken.VALUE_NULL, lenders));
  }

  /** The value may hold copies of this record's objects, but a move would lose something. */
  void refuseMoveFrom(S source, String why) {
    whyNotMoved.putIfAbsent(source, why);
  }

  void doubt(S lender, String field) {
    doubts.add(new Doubt<>(lender, field));
  }

  List<Doubt<S>> doubts() {
    return List.copyOf(doubts);
  }

  Set<Doubt<S>> withheld() {
    return withheld;
  }

  /** Drops some of the fields that only this record has lent. */
  void withdraw(S lender, Predicate<String> names) {
    fields.removeIf(it -> it.lenders.equals(Set.of(lender)) && names.test(it.name));
    withheld.removeIf(it -> it.lender.equals(lender) && names.test(it.field));
  }

  boolean dependsOnOtherRecords() {
    return !whyNotMoved.isEmpty() || fields.stream().anyMatch(it -> !it.lenders.isEmpty());
  }

  /**
   * The value as the run itself reads it. A field that may yet move here is in it only if the class
   * leaves that unknown, since the handler could otherwise store it or reply with it.
   */
  byte[] shownTo(Class<?> type, Set<S> superseded) throws IOException {
    byte[] settled = onlyFrom(superseded);
    List<Field<S>> open = fields.stream().filter(it -> !isSettled(it, superseded)).toList();
    if (open.isEmpty()) {
      return settled;
    }
    // The handler sees a name if it is unknown less often than it is in the value.
    Map<String, Integer> seen = new HashMap<>();
    open.forEach(field -> seen.merge(field.name, 1, Integer::sum));
    FieldsRead named = null;
    try {
      if (type != byte[].class) {
        named = new StoredRecord<>(settled, type).fieldsRead();
        unknownNames(settled, type).forEach(name -> seen.merge(name, 1, Integer::sum));
        unknownNames(with(_ -> true), type).forEach(name -> seen.merge(name, -1, Integer::sum));
      }
    } catch (UncheckedIOException _) {
      // The class has one of the names, with another type. So it is shown none.
    }
    seen.values().removeIf(count -> count <= 0);
    for (Field<S> field : open) {
      if (seen.containsKey(field.name)
          && !field.isNull
          && (named == null || !named.names(field.name))) {
        field.lenders.forEach(lender -> withheld.add(new Doubt<>(lender, field.name)));
      }
    }
    return with(it -> isSettled(it, superseded) || !seen.containsKey(it.name));
  }

  private static List<String> unknownNames(byte[] json, Class<?> type) {
    UnknownFields unknown = RecordBinding.of(json, type, true).unknown();
    return unknown.objects().stream().flatMap(it -> unknown.of(it).keySet().stream()).toList();
  }

  private boolean isSettled(Field<S> field, Set<S> superseded) {
    return field.lenders.isEmpty() || field.lenders.stream().anyMatch(superseded::contains);
  }

  /**
   * The value to be stored, given the records that the run has put or deleted. The fields in doubt
   * must have stayed in those.
   */
  byte[] settle(Set<S> superseded) throws IOException {
    for (var source : whyNotMoved.entrySet()) {
      if (superseded.contains(source.getKey())) {
        throw new IOException(source.getValue());
      }
    }
    doubts.forEach(doubt -> withdraw(doubt.lender, doubt.field::equals));
    return onlyFrom(superseded);
  }

  /** The value, with no borrowed fields but those of these records. */
  byte[] onlyFrom(Set<S> superseded) throws IOException {
    return with(it -> isSettled(it, superseded));
  }

  /** The lenders of each name that only borrowed fields have. */
  Map<String, Set<S>> lendersByName() throws IOException {
    Map<String, Set<S>> lenders = new HashMap<>();
    fields.forEach(it -> lenders.computeIfAbsent(it.name, _ -> new HashSet<>()).addAll(it.lenders));
    FieldPaths own = FieldPaths.of(Trees.parse(onlyFrom(Set.of())));
    lenders.keySet().removeIf(own::hasAnywhere);
    return lenders;
  }

  private byte[] with(Predicate<Field<S>> stays) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream(value.length);
    int copied = 0;
    for (Field<S> field :
        fields.stream().filter(stays).sorted(Comparator.comparingInt(Field::offset)).toList()) {
      boolean isFirst = copied < field.offset && value[field.offset - 1] == '{';
      out.write(value, copied, field.offset - copied);
      copied = field.offset;
      if (!isFirst) {
        out.write(',');
      }
      out.write(field.json, 1, field.json.length - 2); // Without its braces.
    }
    out.write(value, copied, value.length - copied);
    return out.toByteArray();
  }
}
