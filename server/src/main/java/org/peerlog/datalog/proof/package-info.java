/**
 * Why a row is true. Start with {@link org.peerlog.datalog.proof.Proof}, the form in which a proof
 * travels. {@link org.peerlog.datalog.proof.ConfirmedProof} then rebuilds it at the origin, so that
 * no peer is quoted on another's word.
 */
package org.peerlog.datalog.proof;
