/** Copies the fields of an answer or of a webhook's event into texts and into other JSON. */
@NullMarked
package dev.semel.server.template;

import org.jspecify.annotations.NullMarked;
