/** Decides how far records may expire, and keeps alive those that an open effect may need. */
@NullMarked
package dev.semel.primary.expiry;

import org.jspecify.annotations.NullMarked;
