/** Proofs, in the form in which they travel. Depends only on {@code value}. */
package org.peerlog.datalog.proof;
