/** The stored rows that hold open effects, many to a row. */
@NullMarked
package dev.semel.format.page;

import org.jspecify.annotations.NullMarked;
