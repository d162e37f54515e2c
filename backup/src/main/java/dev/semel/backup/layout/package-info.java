/**
 * What an archive holds. Each history has a stream of entries for every node, checkpoints for every
 * group, and manifests that say which of those are kept. Every call may block on the store.
 */
@NullMarked
package dev.semel.backup.layout;

import org.jspecify.annotations.NullMarked;
