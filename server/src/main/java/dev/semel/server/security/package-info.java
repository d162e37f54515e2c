/** A cluster's certificates and tokens: making them, and reading them. */
@NullMarked
package dev.semel.server.security;

import org.jspecify.annotations.NullMarked;
