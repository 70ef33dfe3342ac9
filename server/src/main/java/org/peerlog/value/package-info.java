/**
 * The values that facts are made of, and their byte form. Depends on nothing. Start at {@link
 * org.peerlog.value.Value}.
 */
package org.peerlog.value;
