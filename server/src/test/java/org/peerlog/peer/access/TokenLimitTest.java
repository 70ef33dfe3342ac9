package org.peerlog.peer.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/** The other copy's lists can't make this one keep more than so many tokens. */
class TokenLimitTest {
  private static final int MOST = 40_000;

  private final Keyring keyring;

  TokenLimitTest(@TempDir Path folder) throws IOException {
    keyring = new Keyring(TokenFile.of(folder, "granted"), TokenFile.of(folder, "saved"));
  }

  @Test
  void aLongerListIsMalformed() {
    assertThat(SignedTokens.decode(encoded(revoked(0, MOST))).tokens()).hasSize(MOST);
    ByteReader longer = encoded(revoked(0, MOST + 1));
    assertThatThrownBy(() -> SignedTokens.decode(longer)).isInstanceOf(MalformedException.class);
  }

  @Test
  void revokedTokensDoNotPileUpAtTheReplicaAndNoneComesBackToLife() throws IOException {
    Token.Minted dana = Token.mint("dana", Role.AUDITOR, null);
    keyring.merge(List.of(dana.token().revoke()));
    for (int round = 0; round < 2; round++) {
      var tokens = new ArrayList<>(revoked(round * MOST, MOST - 1));
      tokens.add(dana.token());
      keyring.follow(listOf(tokens));
    }
    assertThat(keyring.tokens().size()).isEqualTo(MOST);
    assertThatThrownBy(() -> keyring.identify(dana.secret(), 0)).hasMessageContaining("revoked");
  }

  @Test
  void aFullPrimaryKeepsItsOwnTokensAndStillTakesRevocations() throws IOException {
    Token.Minted dana = Token.mint("dana", Role.AUDITOR, null);
    Token.Minted owner = Token.mint("owner", Role.OWNER, null);
    keyring.merge(List.of(dana.token(), owner.token()));
    var tokens = new ArrayList<>(List.of(dana.token().revoke(), owner.token()));
    tokens.addAll(revoked(0, MOST + 5));
    keyring.merge(tokens);
    assertThat(keyring.tokens().size()).isEqualTo(MOST);
    assertThat(keyring.identify(owner.secret(), 0).name()).isEqualTo("owner");
    assertThatThrownBy(() -> keyring.identify(dana.secret(), 0)).hasMessageContaining("revoked");
  }

  /** With a set that probes linearly, one list held the thread for tokens for many seconds. */
  @Test
  void hashesFromADiskAreKeptInASetThatCollisionsDoNotSlow(@TempDir Path folder)
      throws IOException {
    TokenFile file = TokenFile.of(folder, "acme");
    file.writeRevoked(Set.of(Token.hash("a"), Token.hash("b"), Token.hash("c")));
    assertThat(file.readRevoked()).hasSize(3).isInstanceOf(HashSet.class);
  }

  private static List<Token> revoked(int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(n -> new Token(Token.hash("secret" + n), "x", Role.AUDITOR, 0, true))
        .toList();
  }

  private static SignedTokens listOf(List<Token> tokens) {
    return new SignedTokens(tokens, new byte[1], new byte[1]);
  }

  private static ByteReader encoded(List<Token> tokens) {
    return new ByteReader(listOf(tokens).encode(new ByteWriter(256)).toArray());
  }
}
