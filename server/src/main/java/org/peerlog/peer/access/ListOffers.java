package org.peerlog.peer.access;

import java.io.IOException;
import java.security.KeyPair;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.access.TokenExchange.Change;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the lists of a peer's present copies in step. A copy offers its whole list to its partner
 * when it starts and after each change, again and again until the partner replies with its own.
 * Confined to the {@link TokenThread}.
 *
 * <p>Invariant: only the primary changes the list. It signs what it sends, and takes back from the
 * replica only a list that it signed itself. The one exception is a new primary's {@link Takeover}.
 *
 * <p>Of two replicas, either may have the only other copy of a change. So a primary that starts
 * sees both lists before it uses or sends its own, unless its copy has found that one replica was
 * not needed.
 */
final class ListOffers {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  /** How long a new token waits for a second replica, so that it works at once at all that run. */
  private static final Duration SECOND_REPLICA_WAIT = Duration.ofMillis(1500);

  private final TokenNode node;
  private final AwaitedCopies awaited;
  private final TakeoverEnd takeoverEnd;
  private final RevocationRelay relay;

  /** This node's public key, as that thread last saw it. */
  private byte[] signingKey = new byte[0];

  interface TakeoverEnd {
    /** Every replica has this primary's own list. */
    void finish(TokenExchange exchange, Takeover takeover) throws IOException;
  }

  ListOffers(
      TokenNode node, AwaitedCopies awaited, TakeoverEnd takeoverEnd, RevocationRelay relay) {
    this.relay = relay;
    this.node = node;
    this.awaited = awaited;
    this.takeoverEnd = takeoverEnd;
  }

  void take(TokenExchange exchange, Peer peer, int from, KeyringMessage message) {
    // In a swap of roles, one of the two has an older directory. A reply would tell a primary that
    // its revocation is safe here, and a replica's own list would pass for the primary's.
    if (message.isFromPrimary() == exchange.term.isPrimary()) {
      return;
    }
    SignedTokens list = message.list();
    try {
      if (exchange.takeover != null) {
        if (list == null && !exchange.heardFromPartner) {
          return; // The replica was the primary, and is itself waiting for a former copy.
        }
        if (mayLackARevocation(exchange, peer, message)
            && !ListRecovery.isInDoubt(exchange, exchange.takeover, list)) {
          return; // It will be offered again.
        }
        boolean isNews =
            ListRecovery.takeBack(
                exchange, exchange.takeover, message, () -> noteListOf(from, exchange, peer));
        if ((list != null && exchange.skippedReplicas.remove(from)) || isNews) {
          offerAfresh(exchange);
        }
      } else if (list != null && !message.isReply() && !exchange.heardFromPartner) {
        // The primary must see this disk's list before its own replaces it. Its reply will follow.
        send(exchange, false, exchange.offer);
        return;
      } else if (list != null) {
        if (!list.isSignedByOneOf(List.of(exchange.term.primaryKey()), exchange.subject())) {
          return; // One of us has an older directory. The list will be offered again.
        }
        boolean revokesMore = !exchange.keyring.unheardRevocationsIn(list).isEmpty();
        exchange.keyring.follow(list);
        if (revokesMore || !exchange.heardFromPartner) {
          relay.announce(exchange);
        }
        exchange.heard();
        exchange.saveWhoIsHeard(false);
      }
      if (!message.isReply()) {
        send(exchange, true, message.offer(), other -> other == from);
      } else if (message.offer() == exchange.offer && exchange.heardFromPartner) {
        exchange.refresh.answered(list != null);
        if (!exchange.skippedReplicas.contains(from)) {
          confirmed(exchange, peer, from);
        }
      }
    } catch (IOException e) {
      LOG.error("can't save the tokens of {}: {}", peer.name(), e.toString());
    }
  }

  /** Returns whether every list that is needed has been seen. */
  private boolean noteListOf(int replica, TokenExchange exchange, Peer peer) {
    Directory now = node.directory().get();
    exchange.seenLists.add(now.keyOf(replica));
    List<Integer> unseen =
        node.partnersOf(peer).stream()
            .filter(other -> !exchange.seenLists.contains(now.keyOf(other)))
            .toList();
    boolean hasTakenOver = exchange.takeover != null && exchange.takeover.isFinished();
    if (!unseen.stream()
        .allMatch(other -> hasTakenOver && node.signers().servesWithout().test(peer, other))) {
      return false;
    }
    if (!exchange.heardFromPartner) {
      exchange.skippedReplicas.addAll(unseen);
    }
    return true;
  }

  private void confirmed(TokenExchange exchange, Peer peer, int partner) throws IOException {
    exchange.confirmedBy.add(partner);
    if (!exchange.confirmedBy.containsAll(node.partnersOf(peer))) {
      for (Change change : exchange.waiting) {
        if (!change.needsEveryReplica()) {
          var _ =
              change
                  .isDone()
                  .completeOnTimeout(true, SECOND_REPLICA_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        }
      }
      return;
    }
    exchange.saveWhoIsHeard(true);
    exchange.waiting.forEach(change -> change.isDone().complete(true));
    exchange.waiting.clear();
    if (exchange.takeover != null) {
      takeoverEnd.finish(exchange, exchange.takeover);
    }
  }

  /**
   * If the wait has ended only because the copies are in step, the replica may have taken a
   * farewell since it sent this. So only its reply to a later offer counts.
   */
  private boolean mayLackARevocation(TokenExchange exchange, Peer peer, KeyringMessage message) {
    if (awaited.awaitsFormerCopy(exchange, peer)) {
      return true;
    }
    if (exchange.isUpToDate() || awaited.awaitedKeys(exchange, peer).isEmpty()) {
      return false;
    }
    if (!exchange.hasOfferedInStep) {
      exchange.hasOfferedInStep = true;
      offerAfresh(exchange);
    }
    return !message.isReply() || message.offer() != exchange.offer;
  }

  void offerAfresh(TokenExchange exchange) {
    exchange.offer++;
    exchange.confirmedBy.clear();
    send(exchange, false, exchange.offer);
  }

  void offerUnconfirmed() {
    byte[] key = node.signers().node().get().getPublic().getEncoded();
    boolean hasNewKey = !Arrays.equals(key, signingKey);
    signingKey = key;
    for (TokenExchange exchange : node.byPeer().values()) {
      Peer peer = node.directory().get().peer(exchange.peer);
      if (peer == null) {
        continue;
      }
      exchange.waiting.removeIf(change -> change.isDone().isDone());
      if (hasNewKey) {
        offerAfresh(exchange); // The replica's list must bear the present primary's signature.
      } else if (!exchange.confirmedBy.containsAll(node.partnersOf(peer))) {
        offerAgain(exchange, peer);
      }
    }
  }

  /** Unless a probe finds a cut link lost, TCP may stay silent on it long after the cut. */
  private void offerAgain(TokenExchange exchange, Peer peer) {
    Predicate<Integer> isSilent = other -> !exchange.confirmedBy.contains(other);
    send(exchange, false, exchange.offer, isSilent);
    if (peer.livesOn(node.id())) {
      node.partnersOf(peer).stream().filter(isSilent).forEach(node.links()::probe);
    }
  }

  void send(TokenExchange exchange, boolean isReply, long offer) {
    send(exchange, isReply, offer, _ -> true);
  }

  private void send(TokenExchange exchange, boolean isReply, long offer, Predicate<Integer> isFor) {
    Peer peer = node.directory().get().peer(exchange.peer);
    if (peer != null
        && peer.livesOn(node.id())
        && exchange.equals(node.byPeer().get(exchange.peer))) {
      List<Integer> partners = node.partnersOf(peer).stream().filter(isFor).toList();
      if (exchange.farewell != null && !exchange.heardFromPartner) {
        var farewell = new Revocations(exchange.peer, 0, List.of(), exchange.farewell);
        partners.forEach(other -> node.links().send(other, farewell.encode()));
      }
      var message =
          new KeyringMessage(
              exchange.peer,
              isReply,
              exchange.term.isPrimary(),
              offer,
              listOf(exchange, peer),
              exchange.heardFromPartner ? List.of() : exchange.keyring.revokedBesidePrimarysList(),
              exchange.spareList());
      // A list would replace the skipped replica's before that has been seen.
      var withoutList = new KeyringMessage(exchange.peer, isReply, true, offer, null);
      for (int other : partners) {
        boolean isSkipped = exchange.skippedReplicas.contains(other);
        node.links().send(other, (isSkipped ? withoutList : message).encode());
      }
      askFormerCopies(exchange, peer);
      node.links().flush();
    }
  }

  /** A replica that has no primary's list may have been the primary itself, so it signs its own. */
  private @Nullable SignedTokens listOf(TokenExchange exchange, Peer peer) {
    if (!exchange.term.isPrimary()
        && exchange.keyring.primarysList() instanceof SignedTokens list) {
      return list;
    }
    if (exchange.term.isPrimary()
        ? !exchange.heardFromPartner
        : awaited.awaitsFormerCopy(exchange, peer)) {
      return null;
    }
    List<Token> tokens = exchange.keyring.list();
    KeyPair keys = node.signers().node().get();
    SignedTokens last = exchange.signed;
    if (last == null
        || !last.tokens().equals(tokens)
        || !Arrays.equals(last.signer(), keys.getPublic().getEncoded())) {
      exchange.signed = SignedTokens.sign(exchange.subject(), tokens, keys);
    }
    return exchange.signed;
  }

  private void askFormerCopies(TokenExchange exchange, Peer peer) {
    if (exchange.term.isPrimary() == (peer.primary() == node.id())) {
      byte[] question = new Revocations(exchange.peer, exchange.question, null).encode();
      awaited.awaitedNodes(exchange, peer).forEach(former -> node.links().send(former, question));
    }
  }
}
