/** An effect as it is logged and stored: its intent, its progress and its optional fields. */
@NullMarked
package dev.semel.format.effect;

import org.jspecify.annotations.NullMarked;
