/**
 * A grocer's orders, keyed by customer, written with typed records and ordinary libraries. Start at
 * {@link com.example.larkfield.Larkfield}.
 */
@NullMarked
package com.example.larkfield;

import org.jspecify.annotations.NullMarked;
