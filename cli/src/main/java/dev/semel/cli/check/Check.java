package dev.semel.cli.check;

import java.util.function.Consumer;

/** One rule of the fenced protocol, and the calls that try a receiver against it. */
record Check(String name, Consumer<ProbeSender> test) {}
