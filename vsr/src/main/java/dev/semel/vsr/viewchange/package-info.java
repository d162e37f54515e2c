/** Pre-votes to leave a view, and the view change that finds a new primary and the best log. */
@NullMarked
package dev.semel.vsr.viewchange;

import org.jspecify.annotations.NullMarked;
