package dev.semel.simulator.restore;

import dev.semel.simulator.history.EmittedEffect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command in a tree of commands that send each other. The tree is fixed beforehand, so that it
 * is the same in every history.
 *
 * @param sender the key that sends it, or null if a client does
 * @param isHeard whether its sender has an outcome handler for it
 * @param sends what its command sends
 * @param call what its command has an outside service do, if anything
 * @param afterCall what that call's outcome handler sends
 * @param afterAnswer what its own outcome handler sends, from the sender's key
 */
record Errand(
    int number,
    @Nullable String sender,
    String key,
    boolean isHeard,
    List<Errand> sends,
    @Nullable EmittedEffect call,
    List<Errand> afterCall,
    List<Errand> afterAnswer) {}
