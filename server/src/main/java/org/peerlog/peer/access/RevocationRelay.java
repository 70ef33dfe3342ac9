package org.peerlog.peer.access;

import java.io.IOException;
import java.util.List;
import org.peerlog.datalog.directory.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings revocations to both of a peer's replicas where {@link ListOffers} can't: while the primary
 * waits for one replica's list, or is cut off from one. Confined to the {@link TokenThread}.
 *
 * <p>Invariant: a replica takes only what the primary has signed, and of that only the revocations.
 * Those never end, so a notice is safe however late or often it comes.
 */
final class RevocationRelay {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  private final TokenNode node;

  RevocationRelay(TokenNode node) {
    this.node = node;
  }

  /** Tells the replicas, other than this node, of all that the primary is known to have revoked. */
  void announce(TokenExchange exchange) {
    if (!(node.directory().get().peer(exchange.peer) instanceof Peer peer)
        || !peer.livesOn(node.id())
        || peer.othersThan(node.id()).size() < 2) {
      return;
    }
    if (exchange.term.isPrimary() && !exchange.heardFromPartner) {
      exchange.revocationNotice =
          SignedTokens.sign(
              SignedTokens.noticeSubject(exchange.subject()),
              exchange.keyring.revokedHashes().stream().map(Token::tombstone).toList(),
              node.signers().node().get());
    }
    if (exchange.revocationNotice instanceof SignedTokens notice) {
      send(peer, notice);
    }
    if (!exchange.term.isPrimary()
        && exchange.keyring.primarysList() instanceof SignedTokens list) {
      send(peer, list);
    }
  }

  /** A frame for that node may have been lost. */
  void announceAgainTo(int other) {
    for (TokenExchange exchange : node.byPeer().values()) {
      if (node.directory().get().peer(exchange.peer) instanceof Peer peer && peer.livesOn(other)) {
        announce(exchange);
      }
    }
  }

  /** At a replica. Anything but the present primary's word is ignored. */
  void take(int from, Revocations message) {
    if (!(node.directory().get().peer(message.peer()) instanceof Peer peer
        && peer.livesOn(from)
        && peer.livesOn(node.id())
        && node.byPeer().get(peer.name()) instanceof TokenExchange exchange
        && !exchange.term.isPrimary()
        && message.list() instanceof SignedTokens list)) {
      return;
    }
    List<Token> news = exchange.keyring.unheardRevocationsIn(list);
    if (news.isEmpty()) {
      return;
    }
    List<String> primary = List.of(exchange.term.primaryKey());
    if (list.isSignedByOneOf(primary, SignedTokens.noticeSubject(exchange.subject()))) {
      exchange.revocationNotice = list;
      send(peer, list);
    } else if (!list.isSignedByOneOf(primary, exchange.subject())) {
      return;
    }
    try {
      exchange.keyring.merge(news);
    } catch (IOException e) {
      LOG.error("can't save the tokens of {}: {}", peer.name(), e.toString());
    }
  }

  private void send(Peer peer, SignedTokens list) {
    if (list.tokens().stream().anyMatch(Token::revoked)) {
      for (int other : peer.othersThan(node.id())) {
        if (other != peer.primary()) {
          node.links().send(other, new Revocations(peer.name(), 0, List.of(), list).encode());
          node.links().probe(other);
        }
      }
      node.links().flush();
    }
  }
}
