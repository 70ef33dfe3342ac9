package org.peerlog.access;

import java.security.KeyPair;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.peerlog.directory.Peer;
import org.peerlog.trust.Placement;

/**
 * The keys that tokens rest on, as they are now.
 *
 * @param node this node's own
 * @param placements what each peer's owner has signed
 * @param primarySince when the placement that made each peer's primary one was signed, as the
 *     authority has it
 */
public record Signers(
    Supplier<KeyPair> node,
    Function<Peer, Placement> placements,
    ToLongFunction<Peer> primarySince) {}
