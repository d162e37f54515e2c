/** Serves operators' questions and decisions about effects and destinations. */
@NullMarked
package dev.semel.engine.operator;

import org.jspecify.annotations.NullMarked;
