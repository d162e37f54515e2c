/**
 * Runs an application's handlers in a plain unit test, with no cluster, threads or sockets. Start
 * at {@link dev.semel.testkit.Sandbox}.
 *
 * <p>Depends on the application API, and on the engine for its registry, JSON binding and limits.
 */
@NullMarked
package dev.semel.testkit;

import org.jspecify.annotations.NullMarked;
