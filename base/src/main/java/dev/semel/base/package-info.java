/** Small tools that several modules share. Depends on nothing else in Semel. */
@NullMarked
package dev.semel.base;

import org.jspecify.annotations.NullMarked;
