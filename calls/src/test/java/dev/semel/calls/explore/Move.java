package dev.semel.calls.explore;

import java.util.function.Consumer;

/** One thing that can happen, as a change to a copy of the world. */
record Move(Trouble trouble, Object name, Consumer<World> change) {}
