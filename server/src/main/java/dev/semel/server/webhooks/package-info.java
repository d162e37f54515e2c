/** The webhooks of the cluster file: who may send an event, and which command it runs. */
@NullMarked
package dev.semel.server.webhooks;

import org.jspecify.annotations.NullMarked;
