/**
 * Applications whose handlers run in a worker, in any language: their settings, their JSON, and the
 * HTTP that carries it. Start at {@link dev.semel.server.apps.remote.RemoteApplication}.
 */
@NullMarked
package dev.semel.server.apps.remote;

import org.jspecify.annotations.NullMarked;
