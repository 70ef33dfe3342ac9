/**
 * The values that facts are made of, and their byte form. Depends on nothing. Start at {@link
 * org.peerlog.datalog.value.Value}.
 */
package org.peerlog.datalog.value;
