/** What {@code semel check-upgrade} finds in jars and in a running cluster. It changes nothing. */
@NullMarked
package dev.semel.cli.upgrade;

import org.jspecify.annotations.NullMarked;
