/** Binds applications' values with Jackson, and refuses any value that would change on the way. */
@NullMarked
package dev.semel.app.json;

import org.jspecify.annotations.NullMarked;
