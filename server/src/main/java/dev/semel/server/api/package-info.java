/**
 * The HTTP API: routes, tokens, problem documents, and the way from a request to its group's
 * primary, here or on another node. Sees the rest of the node only as a {@link
 * dev.semel.server.api.ClusterAccess}.
 */
@NullMarked
package dev.semel.server.api;

import org.jspecify.annotations.NullMarked;
