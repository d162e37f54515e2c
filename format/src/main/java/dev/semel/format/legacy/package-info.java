/** Readers of the entries and rows that only earlier releases wrote. None is ever removed. */
@NullMarked
package dev.semel.format.legacy;

import org.jspecify.annotations.NullMarked;
