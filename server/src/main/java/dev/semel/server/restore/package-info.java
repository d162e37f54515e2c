/**
 * Founds a new history from an archive. The {@link dev.semel.server.restore.Planner} fixes what
 * every node restores, and the {@link dev.semel.server.restore.StoreBuilder} fills one node's
 * store.
 */
@NullMarked
package dev.semel.server.restore;

import org.jspecify.annotations.NullMarked;
