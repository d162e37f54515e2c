package dev.semel.cli.check;

/** A part of the protocol that a receiver may leave out, and the cost of doing so. */
record MissingPart(String part, String cost) {}
