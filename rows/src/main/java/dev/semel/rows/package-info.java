/** Rows and changes to them: what the engine writes, and what the store keeps. */
@NullMarked
package dev.semel.rows;

import org.jspecify.annotations.NullMarked;
