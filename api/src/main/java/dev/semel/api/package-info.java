/**
 * What an application compiles against. Start at {@link dev.semel.api.Application}.
 *
 * <p>Values cross this interface as JSON: inputs, replies, records and effect bodies are Java
 * records (or strings, numbers, lists and maps) that Semel binds. Wherever a value is expected, a
 * {@code byte[]} passes through unbound. Semel copies it, so a handler may change or reuse any
 * array that it gives or is given. As a reply, it must hold JSON.
 *
 * <h2>Types</h2>
 *
 * <p>{@link dev.semel.api.Transaction#put} takes only these types, and a jar whose command takes
 * any other is refused. {@code get} and outcomes read any class that Jackson can.
 *
 * <ul>
 *   <li>Java records. The canonical constructor must not change a stored value when it gets it
 *       back. Extra getters are sent in replies and calls, and are not stored.
 *   <li>Sealed interfaces of records, with {@code @JsonTypeInfo}. To be stored, it must use {@code
 *       SIMPLE_NAME}, {@code NAME} or {@code DEDUCTION}.
 *   <li>Enums, strings, primitives and their boxes, {@code BigDecimal}, {@code BigInteger}, {@code
 *       java.time}, {@code UUID}, {@code URI} and {@code Currency}. A number has at most 1,000
 *       digits, and an exponent within 1,000.
 *   <li>Lists, sets, queues, maps and arrays of these, with no comparator. A map's key has a type
 *       of the item above, and at most 50,000 bytes.
 *   <li>{@code Object} and {@code Number}, which hold any of these and read back as plain maps,
 *       lists, strings and numbers.
 *   <li>{@code byte[]}. {@code tx.put(name, tx.toJson(value))} stores any other class, unchecked.
 * </ul>
 *
 * <p>A stored class may use {@code @JsonProperty}, {@code @JsonAlias}, {@code @JsonIgnore},
 * {@code @JsonIgnoreProperties}, {@code @JsonAnySetter}, {@code @JsonUnwrapped} with no prefix, and
 * {@code @JsonValue} on its only component. {@code @JsonInclude} leaves out only nulls.
 * {@code @JsonFormat} must keep the value exactly, so round times yourself. The node cannot use the
 * rest of a jar's Jackson, so {@code JsonNode}, {@code @JsonNaming}, {@code @JsonSerialize} and
 * {@code @JsonRootName} throw. Stored JSON may end in white space, so compare values and not bytes.
 *
 * <h2>Reading</h2>
 *
 * <p>A command's input must fit its class exactly. No read takes a fraction, an empty string or a
 * number out of range as an integer, or a bare number as a {@code Duration}, a {@code LocalDate} or
 * an enum. Records and outcomes are read more leniently than inputs in only these ways:
 *
 * <ul>
 *   <li>An undeclared field is ignored, and a missing object is null.
 *   <li>{@code 20.0} and {@code "20"} are the integer 20.
 *   <li>A number below 10<sup>11</sup> is an instant, in seconds since 1970.
 *   <li>A time that ends in {@code Z} is a {@code LocalDateTime} in UTC.
 *   <li>Repeated elements of a set count once.
 *   <li>In an outcome, 0 and 1 are booleans, and midnight is a date.
 *   <li>In a record, a number may be a {@code char} or a {@code boolean}, a date with a time may be
 *       either part, and the keys {@code "7"} and {@code "007"} may be one number.
 * </ul>
 *
 * <p>A webhook's event is read as an outcome is, except that it needs the fields that an input
 * does, may repeat no element of a set, and may hold no {@code "NaN"}.
 *
 * <p>With the shape {@code STRING}, {@code @JsonFormat} lets an input give a number as text. With a
 * numeric shape it reads a number as a time or an enum. An instant or a duration must then name its
 * unit: {@code with = READ_DATE_TIMESTAMPS_AS_NANOSECONDS} means seconds, and {@code without} means
 * milliseconds.
 *
 * <h2>Inputs of timers and messages</h2>
 *
 * <p>An object of the class that the command takes is written as {@code put} writes it. The sender
 * fails if {@code put} would, or if a field is null and not {@code @Nullable}. Any other object,
 * and a message's reply, is written from its accessors, with every zero and empty list, and may
 * hold no {@code ZonedDateTime} with a region. A worker or the built-in outbox gets what a provider
 * would, in which a time has only its offset.
 *
 * <p>Depends on nothing.
 */
@NullMarked
package dev.semel.api;

import org.jspecify.annotations.NullMarked;
