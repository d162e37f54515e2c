/** The cluster file as a whole. */
@NullMarked
package dev.semel.server.config;

import org.jspecify.annotations.NullMarked;
