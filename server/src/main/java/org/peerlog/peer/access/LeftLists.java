package org.peerlog.peer.access;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.trust.Keys;

/**
 * What a dismissed node knows of tokens. It has no link on which it could be asked, so it says this
 * whenever it says that it has stopped. A list that a primary gave it goes back only to that
 * signer. What it revoked as a primary shows no live token, and goes to anyone. It signs that,
 * since it may know no address of its successor, and the replica then has to pass it on.
 */
record LeftLists(List<Left> lists) {
  record Left(String peer, SignedTokens list) {}

  static LeftLists read(Path nodeFolder, Path data, KeyPair keys) throws IOException {
    var lists = new ArrayList<Left>();
    for (TokenFile.Name name : TokenFile.namesIn(nodeFolder, data)) {
      var keyring = new Keyring(name.in(nodeFolder), name.in(data));
      if (keyring.primarysList() instanceof SignedTokens list) {
        lists.add(new Left(name.peer(), list));
      } else if (!keyring.revokedHashes().isEmpty()) {
        String subject = SignedTokens.subject(name.peer(), name.droppedAtMillis());
        List<Token> revoked = keyring.revokedHashes().stream().map(Token::tombstone).toList();
        lists.add(
            new Left(
                name.peer(),
                SignedTokens.sign(SignedTokens.farewellSubject(subject), revoked, keys)));
      }
    }
    return new LeftLists(lists);
  }

  byte[] encodeFor(String key) {
    var out = new ByteWriter(256);
    for (Left left : lists) {
      if (Keys.sha256(left.list.signer()).equals(key)
          || left.list.tokens().stream().allMatch(Token::isTombstone)) {
        var _ = left.list.encode(out.putString(left.peer));
      }
    }
    return out.toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  static LeftLists decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    var lists = new ArrayList<Left>();
    while (in.remaining() > 0) {
      lists.add(new Left(in.getString(), SignedTokens.decode(in)));
    }
    return new LeftLists(lists);
  }
}
