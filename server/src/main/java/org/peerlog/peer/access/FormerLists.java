package org.peerlog.peer.access;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes what a peer's former copies say of its tokens, in an answer or in a farewell, and answers
 * for a copy that has left this node. Confined to the {@link TokenThread}, but for {@link
 * #wasPrimary}.
 */
final class FormerLists {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  /** A node keeps one list of a peer for each time that its tokens were dropped. */
  private static final int MOST_LEFT_LISTS = 16;

  private final TokenNode node;
  private final ListOffers offers;

  FormerLists(TokenNode node, ListOffers offers) {
    this.node = node;
    this.offers = offers;
  }

  void read(int from, Revocations message) {
    Directory now = node.directory().get();
    Peer peer = now.peer(message.peer());
    if (peer == null) {
      return;
    }
    try {
      if (message.hashes() == null) {
        // Until this node knows of the move, it may take further revocations.
        if (peer.livesOn(from) && peer.primary() != node.id()) {
          node.links().send(from, answer(peer, message.question(), now.keyOf(from)).encode());
          node.links().flush();
        }
      } else if (node.byPeer().get(peer.name()) instanceof TokenExchange exchange) {
        List<SignedTokens> lists = message.list() == null ? List.of() : List.of(message.list());
        if (message.question() == exchange.question) {
          String key = now.keyOf(from);
          if (exchange.takeover != null && message.list() != null) {
            exchange.takeover.takeLastList(key, message.list(), exchange.subject());
          }
          boolean wasReplica =
              exchange.awaitedReplicas().contains(key) && exchange.takeOwnLists(key, lists);
          if (exchange.takeRevocations(key, message.hashes()) || wasReplica) {
            offers.offerAfresh(exchange);
          }
        } else if (peer.primary() == node.id() && peer.livesOn(from)) {
          takeFarewellOf(node.predecessor(peer), exchange, lists);
        }
      }
    } catch (IOException e) {
      LOG.error("can't read or save the tokens of {}: {}", peer.name(), e.toString());
    }
  }

  /**
   * From a former primary that has been dismissed. Its key may have been stolen, so it is believed
   * only on revocations. One that is listed must answer for itself, since this may be a replay.
   */
  private void takeFarewellOf(String key, TokenExchange exchange, List<SignedTokens> lists)
      throws IOException {
    if (exchange.heardFromPartner || node.directory().get().nodeWithKey(key).isPresent()) {
      return;
    }
    String subject = SignedTokens.farewellSubject(exchange.subject());
    for (SignedTokens list : lists) {
      if (!list.isSignedByOneOf(List.of(key), subject)) {
        continue;
      }
      if (exchange.term.isPrimary()) {
        List<String> hashes = list.tokens().stream().map(Token::sha256).toList();
        if (exchange.takeRevocations(key, hashes)) {
          offers.offerAfresh(exchange);
        }
      } else if (exchange.farewell == null
          || !Arrays.equals(exchange.farewell.signature(), list.signature())) {
        TokenFile.of(node.folder(), exchange.peer.toString())
            .since(exchange.term.droppedAtMillis())
            .writeFarewell(list, exchange.term.name());
        exchange.farewell = list;
        offers.send(exchange, false, exchange.offer);
      }
    }
  }

  boolean wasPrimary(TokenExchange exchange, String key) {
    return node.directory().get().peer(exchange.peer) instanceof Peer peer
        && node.predecessor(peer).equals(key);
  }

  void takeLeftLists(String key, byte[] farewell) {
    try {
      List<LeftLists.Left> all = LeftLists.decode(farewell).lists();
      for (TokenExchange exchange : node.byPeer().values()) {
        List<SignedTokens> lists =
            all.stream()
                .filter(left -> left.peer().equals(exchange.peer.toString()))
                .map(LeftLists.Left::list)
                .limit(MOST_LEFT_LISTS)
                .toList();
        if (exchange.takeOwnLists(key, lists)) {
          offers.offerAfresh(exchange);
        }
        if (wasPrimary(exchange, key)) {
          takeFarewellOf(key, exchange, lists);
        }
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("can't take the tokens that a dismissed node held: {}", e.toString());
    }
  }

  /** This node may have restarted since the peer left it. */
  private Revocations answer(Peer peer, long question, String askersKey) throws IOException {
    Placement placement = node.signers().placements().apply(peer);
    long droppedAtMillis = placement.history().tokensDroppedAtMillis();
    Keyring keyring =
        node.byPeer().get(peer.name()) instanceof TokenExchange last
                && last.term.droppedAtMillis() == droppedAtMillis
            ? last.keyring
            : new Keyring(
                TokenFile.of(node.folder(), placement.peer()).since(droppedAtMillis),
                TokenFile.of(node.data(), placement.peer()).since(droppedAtMillis));
    SignedTokens list = keyring.primarysList();
    if (list != null) {
      list = Keys.sha256(list.signer()).equals(askersKey) ? list : null;
    } else if (placement.primary().key().equals(askersKey)
        && node.signers().isOwnersWord().test(placement)) {
      String subject = SignedTokens.subject(placement.peer(), droppedAtMillis);
      list =
          SignedTokens.sign(
              hadTakenOver(peer, droppedAtMillis) ? SignedTokens.completeSubject(subject) : subject,
              keyring.list(),
              node.signers().node().get());
    }
    return new Revocations(peer.name(), question, keyring.revokedHashes(), list);
  }

  /** In this node's last term as the primary, as the directory's history has that. */
  private boolean hadTakenOver(Peer peer, long droppedAtMillis) throws IOException {
    Directory now = node.directory().get();
    Predicate<Roster> isOwn = roster -> roster.keys().indexOf(now.keyOf(node.id())) == 0;
    List<Long> term =
        now.moves(peer).history().reversed().stream()
            .dropWhile(isOwn.negate())
            .takeWhile(isOwn)
            .map(Roster::placedAtMillis)
            .toList();
    for (Path folder : List.of(node.folder(), node.data())) {
      if (term.contains(
          TokenFile.of(folder, peer.name().toString()).since(droppedAtMillis).readTakeover())) {
        return true;
      }
    }
    return false;
  }
}
