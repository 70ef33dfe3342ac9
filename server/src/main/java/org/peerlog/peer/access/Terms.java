package org.peerlog.peer.access;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.access.TokenExchange.Term;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out from a placement which {@link Term} a copy's tokens are in, and opens their files for
 * it.
 */
record Terms(TokenNode node) {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  String ownKey(Peer peer, Placement placement) {
    List<String> keys = placement.keys();
    return keys.get(Math.min(peer.nodes().indexOf(node.id()), keys.size() - 1));
  }

  Moves movesOf(Peer peer, Placement placement) {
    return placement.moves().without(node.signers().moves().apply(peer).neverHeld());
  }

  /** This node may have been the primary in any release, and need not have restarted since. */
  void noteOtherPrimary(Peer peer) {
    Placement placement = node.signers().placements().apply(peer);
    long droppedAtMillis = placement.history().tokensDroppedAtMillis();
    TokenFile granted = TokenFile.of(node.folder(), placement.peer()).since(droppedAtMillis);
    TokenFile saved = TokenFile.of(node.data(), placement.peer()).since(droppedAtMillis);
    try {
      if (!granted.isDeposed()
          && (peer.livesOn(node.id()) || saved.exists() || granted.readTakeover() >= 0)) {
        granted.writeDeposed();
      }
    } catch (IOException e) {
      LOG.error("can't save that {} has another primary: {}", peer.name(), e.toString());
    }
  }

  Term termOf(Peer peer, Placement placement) {
    History history = placement.history();
    return new Term(
        peer.primary() == node.id(),
        placement.primary().key(),
        Takeover.sinceMillis(placement, node.signers().moves().apply(peer).primarySinceMillis()),
        history.tokensDroppedAtMillis(),
        history.trustsEarlierPrimaries());
  }

  TokenExchange begin(Peer peer, Placement placement, Term term, @Nullable TokenExchange last)
      throws IOException {
    Keyring kept = null;
    if (last != null && last.term.droppedAtMillis() == term.droppedAtMillis()) {
      kept = last.keyring;
    } else if (last != null) {
      last.keyring.drop();
    }
    TokenFile granted = TokenFile.of(node.folder(), placement.peer()).since(term.droppedAtMillis());
    TokenFile saved = TokenFile.of(node.data(), placement.peer()).since(term.droppedAtMillis());
    List<String> lastPrimaries = List.of(node.predecessor(peer), term.primaryKey());
    Keyring keyring = kept != null ? kept : new Keyring(granted, saved, lastPrimaries);
    boolean isNewcomer =
        node.signers().moves().apply(peer).newcomer().equals(ownKey(peer, placement));
    var exchange =
        new TokenExchange(
            peer.name(),
            term,
            placement,
            keyring,
            term.isPrimary()
                ? new Takeover(
                    placement,
                    node.signers().moves().apply(peer).primarySinceMillis(),
                    node.signers().moves().apply(peer).formerPrimary(),
                    saved,
                    granted)
                : null,
            term.isPrimary() || node.predecessor(peer).equals(ownKey(peer, placement))
                ? new FormerReplicas(
                    saved,
                    granted,
                    // The last primary's replica left just as this term began.
                    Math.max(
                        term.sinceMillis() - (term.isPrimary() ? 0 : 1), term.droppedAtMillis()),
                    !isNewcomer && keyring.primarysList() == null && keyring.spareList() == null,
                    node.signers().inStepAtMillis().applyAsLong(peer),
                    placement.signedAtMillis())
                : null);
    exchange.farewell = term.isPrimary() ? null : granted.readFarewell(term.name());
    exchange.isNewcomer = isNewcomer;
    return exchange;
  }
}
