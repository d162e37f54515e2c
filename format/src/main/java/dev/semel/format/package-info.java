/** What all of a group's formats share: feature levels, rows' keys, tagged fields and time. */
@NullMarked
package dev.semel.format;

import org.jspecify.annotations.NullMarked;
