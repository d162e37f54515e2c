/** The messages between the replicas of one group, and their encoding. */
@NullMarked
package dev.semel.vsr.message;

import org.jspecify.annotations.NullMarked;
