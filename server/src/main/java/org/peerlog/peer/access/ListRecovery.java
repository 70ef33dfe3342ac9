package org.peerlog.peer.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a primary that may be new, or on an old or empty disk, takes from a replica's list. */
final class ListRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  private ListRecovery() {}

  /** Returns whether the replicas must be offered the list afresh. */
  static boolean takeBack(
      TokenExchange exchange, Takeover takeover, KeyringMessage message, BooleanSupplier isLastList)
      throws IOException {
    SignedTokens list = message.list();
    List<SignedTokens> spares =
        Stream.concat(Stream.ofNullable(message.spare()), Stream.ofNullable(exchange.spareList()))
            .toList();
    List<Token> before = exchange.keyring.list();
    boolean isFirst = !exchange.heardFromPartner;
    if (isInDoubt(exchange, takeover, list)) {
      exchange.awaitOwnersWord();
      return false;
    }
    // Both of the replica's signed lists may be old. It is believed on what else is revoked for the
    // tokens that it could have withheld, and for all while a new primary takes them over.
    var revoked = new HashSet<>(message.alsoRevoked());
    if (takeover.formerPrimaries().isEmpty()) {
      before.forEach(token -> revoked.remove(token.sha256()));
    } else {
      revoked.addAll(revokedIn(list)); // Whoever signed it.
      if (before.stream().anyMatch(token -> revoked.contains(token.sha256()))) {
        exchange.keyring.merge(revoking(revoked, before));
      }
    }
    if (list != null && !hasAll(before, list.tokens())) {
      var trusted = new ArrayList<>(takeover.formerPrimaries());
      trusted.add(exchange.term.primaryKey());
      if (list.isSignedByOneOf(trusted, exchange.subject())) {
        exchange.keyring.merge(takeover.withRevocations(revoking(revoked, list.tokens())));
      } else {
        LOG.warn(
            "{}: ignoring the replica's tokens, which no trusted primary signed", exchange.peer);
      }
    }
    if (!takeover.isFinished()) {
      // An earlier merge may also have failed to save.
      var last = new ArrayList<>(takeover.lastTokensOf(list, exchange.subject()));
      last.addAll(takeover.lastTokensOf(exchange.keyring.primarysList(), exchange.subject()));
      last.addAll(withRevocationsOf(list, takeover.lastTokensThatWereSeen(), before));
      for (SignedTokens spare : spares) {
        last.addAll(takeover.tokensOfSpare(spare, exchange.moves, exchange.subject()));
      }
      exchange.keyring.merge(takeover.withRevocations(revoking(revoked, last)));
    }
    for (SignedTokens spare : spares) {
      if (isInDoubt(exchange, takeover, spare) && !exchange.keyring.hasHeardOf(spare.tokens())) {
        exchange.awaitOwnersWord();
        return false;
      }
    }
    if (!isLastList.getAsBoolean() && isFirst) {
      return false;
    }
    // A replica on an empty disk has nothing to hand over, and its real disk may yet come back.
    if (!exchange.keyring.tokens().isEmpty()
        || takeover.formerPrimaries().isEmpty()
        || (list != null && list.isSignedByOneOf(takeover.formerPrimaries(), exchange.subject()))) {
      takeover.sawReplicasList();
    }
    exchange.keyring.forgetPrimarysList();
    exchange.heard();
    exchange.saveWhoIsHeard(false);
    return isFirst || !before.equals(exchange.keyring.list());
  }

  /**
   * A former primary's machine may have gone back. So the replica is believed on revocations,
   * whoever signed its list, but only for tokens that it could otherwise have withheld.
   */
  private static List<Token> withRevocationsOf(
      @Nullable SignedTokens replicasList, List<Token> tokens, List<Token> own) {
    var revoked = new HashSet<>(revokedIn(replicasList));
    own.forEach(token -> revoked.remove(token.sha256()));
    return revoking(revoked, tokens);
  }

  private static List<String> revokedIn(@Nullable SignedTokens list) {
    return list == null
        ? List.of()
        : list.tokens().stream().filter(Token::revoked).map(Token::sha256).toList();
  }

  private static List<Token> revoking(Set<String> revoked, List<Token> tokens) {
    return tokens.stream()
        .map(token -> revoked.contains(token.sha256()) ? token.revoke() : token)
        .toList();
  }

  /** By their hashes as text, since a set of tokens is slow if those were chosen to collide. */
  private static boolean hasAll(List<Token> own, List<Token> others) {
    var byHash = new HashMap<String, Token>();
    own.forEach(token -> byHash.put(token.sha256(), token));
    return others.stream().allMatch(token -> token.equals(byHash.get(token.sha256())));
  }

  static boolean isInDoubt(TokenExchange exchange, Takeover takeover, @Nullable SignedTokens list) {
    // A newcomer's is left over, perhaps from an earlier term of the last primary.
    SignedTokens held = exchange.isNewcomer ? null : exchange.keyring.primarysList();
    return list != null
        && (exchange.keyring.tokens().isEmpty() || !exchange.isCurrent)
        && takeover.isInDoubt(list, held, exchange.subject());
  }
}
