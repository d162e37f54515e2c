/** Where an archive's objects are kept, and how each is encrypted and checked. */
@NullMarked
package dev.semel.backup.store;

import org.jspecify.annotations.NullMarked;
