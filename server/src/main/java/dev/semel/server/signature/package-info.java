/** The HMAC signatures that calls to third parties carry, and that webhooks are checked by. */
@NullMarked
package dev.semel.server.signature;

import org.jspecify.annotations.NullMarked;
