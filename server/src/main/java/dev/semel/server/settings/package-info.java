/** Reads what people write: text files and TOML tables. A mistake names its file or setting. */
@NullMarked
package dev.semel.server.settings;

import org.jspecify.annotations.NullMarked;
