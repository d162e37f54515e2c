/** A node's data folder: its lock, its copy of the cluster map, and where the host's files go. */
@NullMarked
package dev.semel.server.data;

import org.jspecify.annotations.NullMarked;
