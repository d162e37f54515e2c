import assert from "node:assert/strict";
import { test } from "node:test";
import { ExactNumber, parseJson, writeJson } from "../src/index.js";
import { writeRecord } from "../src/json.js";

test("numbers that a double would round keep their digits", () => {
  const text =
    "[9007199254740993,-9223372036854775808,0.1234567890123456789,1e400,1e-400,9007199254740992.0,1e18,1e21]";
  const [big, least, fraction] = parseJson(text) as unknown[];
  assert.deepEqual([big, least, fraction], [2n ** 53n + 1n, -(2n ** 63n), new ExactNumber("0.1234567890123456789")]);
  assert.equal(writeJson(parseJson(text)), text);
});

test("other numbers are plain", () => {
  const numbers = [0.1 + 0.2, 1.5e15, 5e-324, Number.MAX_SAFE_INTEGER, 0, 4.5];
  assert.deepEqual(parseJson(writeJson(numbers)), numbers);
});

test("a number from 1e21 up is written exactly, and never added to as text", () => {
  for (const large of [1e21, -6.02e23, Number.MAX_VALUE]) {
    assert.equal(writeJson(large), JSON.stringify(large));
    const read = parseJson(writeJson(large));
    assert.equal(Number(read), large);
    assert.throws(() => (read as number) + 5000, /is an ExactNumber/);
    assert.throws(() => writeRecord(large), /beyond/);
  }
  assert.ok((parseJson("9e21") as number) < (parseJson("1e22") as number));
});

test("a long fraction is never added to as text", () => {
  const amount = parseJson("19.989999999999998") as number;
  assert.throws(() => 100 + amount, /is an ExactNumber/);
  assert.deepEqual([Number(amount), `${amount}`], [19.99, "19.989999999999998"]);
});

test("bytes are refused, and not written as an object", () => {
  for (const bytes of [Buffer.from("amount=300"), new Uint8Array(1), new ArrayBuffer(1)]) {
    assert.throws(() => writeJson({ body: bytes }), /the field body is a .*, which JSON cannot hold/);
  }
});

test("text stays text beside a large number", () => {
  const text = String.raw`{"__proto__":{"a":"12345678901234567890"},"q":"\\\":12345678901234567890 $& \ud800 é😀","n":12345678901234567890}`;
  assert.equal(writeJson(parseJson(text)), text);
});

test("what JSON would lose is refused by name", () => {
  for (const lossy of [new Map([[1, 2]]), new Set([1]), Number.NaN, 2 ** 60, () => 1, Symbol(), new Date(Number.NaN)]) {
    assert.throws(() => writeJson({ order: { total: lossy } }), /the field total/);
  }
  assert.throws(() => writeJson([undefined]), /use null/);
  assert.equal(writeJson({ at: new Date(0), absent: undefined }), '{"at":"1970-01-01T00:00:00.000Z"}');
});
