package dev.semel.engine.json;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
  private record Field<S>(int offset, String name, byte[] json, Set<S> lenders) {}

  private final byte[] value;
  private final List<Field<S>> fields = new ArrayList<>();
  private final Map<S, String> whyNotMoved = new LinkedHashMap<>();

  KeptFields(byte[] value) {
    this.value = value;
  }

  void add(WrittenObject object, String name, TokenBuffer field, Set<S> lenders) throws IOException {
    byte[] json = Mappers.PLAIN.write(Map.of(name, field));
    fields.add(new Field<>(object.end(), name, json, lenders));
  }

  /** The value may hold copies of this record's objects, but a move would lose something. */
  void refuseMoveFrom(S source, String why) {
    whyNotMoved.putIfAbsent(source, why);
  }

  /** Drops some of the fields that only this record has lent. */
  void withdraw(S lender, Predicate<String> names) {
    fields.removeIf(it -> it.lenders.equals(Set.of(lender)) && names.test(it.name));
  }

  boolean dependsOnOtherRecords() {
    return !whyNotMoved.isEmpty() || fields.stream().anyMatch(it -> !it.lenders.isEmpty());
  }

  /** The value with all its fields, as the run itself reads it. */
  byte[] whole() throws IOException {
    return with(_ -> true);
  }

  /** The value to be stored, given the records that the run has put or deleted. */
  byte[] settle(Set<S> superseded) throws IOException {
    for (var source : whyNotMoved.entrySet()) {
      if (superseded.contains(source.getKey())) {
        throw new IOException(source.getValue());
      }
    }
    return onlyFrom(superseded);
  }

  /** The value, with no borrowed fields but those of these records. */
  byte[] onlyFrom(Set<S> superseded) throws IOException {
    return with(it -> it.lenders.isEmpty() || it.lenders.stream().anyMatch(superseded::contains));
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
