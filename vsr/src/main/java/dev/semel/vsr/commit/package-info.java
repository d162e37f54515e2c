/**
 * Normal operation. The primary sends entries, backups acknowledge them once they are durable, and
 * a majority commits them.
 */
@NullMarked
package dev.semel.vsr.commit;

import org.jspecify.annotations.NullMarked;
