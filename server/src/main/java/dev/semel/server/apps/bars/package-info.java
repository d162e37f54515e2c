/**
 * Keeps a handler run that cannot be stopped from reaching a second node. Start at {@link
 * dev.semel.server.apps.bars.Bars}.
 *
 * <p>Bars do not go through a group's log, because the stuck loop may be the one that runs it.
 */
@NullMarked
package dev.semel.server.apps.bars;

import org.jspecify.annotations.NullMarked;
