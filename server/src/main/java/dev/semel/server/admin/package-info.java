/**
 * Status, founding and changes to the cluster map: what a node serves, and how other nodes and the
 * commands ask for it.
 */
@NullMarked
package dev.semel.server.admin;

import org.jspecify.annotations.NullMarked;
