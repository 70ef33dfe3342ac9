package org.peerlog.peer.access;

import java.security.KeyPair;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * The keys that tokens rest on, as they are now.
 *
 * @param node this node's own
 * @param placements what each peer's owner has signed
 * @param moves how each peer's primary came to be one, as the authority has it
 * @param inStepAtMillis the last placement under which this node's copy of each peer was in step
 *     with its partner after a move, or 0
 * @param recordsHolder whether that copy has yet to learn that the machine with a key has stopped
 * @param servesWithout whether that copy serves, and is out of touch with a node
 * @param isOwnersWord whether a placement is by the owner that this node knows for the peer
 */
public record Signers(
    Supplier<KeyPair> node,
    Function<Peer, Placement> placements,
    Function<Peer, Register.Move> moves,
    ToLongFunction<Peer> inStepAtMillis,
    BiPredicate<Peer, String> recordsHolder,
    BiPredicate<Peer, Integer> servesWithout,
    Predicate<Placement> isOwnersWord) {}
