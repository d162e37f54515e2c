/**
 * Gets applications' jars to every node. A deployment is committed by the map's authority. Each
 * node then loads its jars, and each primary logs its group's switch to them.
 */
@NullMarked
package dev.semel.server.deploy;

import org.jspecify.annotations.NullMarked;
