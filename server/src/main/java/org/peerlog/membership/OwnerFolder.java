package org.peerlog.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import org.peerlog.access.OwnerProof;
import org.peerlog.config.ConfigException;
import org.peerlog.config.TextFiles;
import org.peerlog.trust.JoinRequest;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Pem;
import org.peerlog.trust.Placement;

/** An owner's side: the key of one peer, and its latest placement. It need not be on any node. */
public record OwnerFolder(Path root) {
  private static final String KEY = "owner.key";

  /**
   * Signs for two nodes, and first makes the folder and its key if need be.
   *
   * @param keepTokens whether a primary with a new key may take over the tokens that the last one
   *     made. The new replica's key is never trusted with that.
   */
  public Placement place(
      String peer, JoinRequest primary, JoinRequest replica, boolean keepTokens) {
    return place(peer, Placement.Host.of(primary), Placement.Host.of(replica), keepTokens);
  }

  Placement place(String peer, Placement.Host first, Placement.Host second, boolean keepTokens) {
    if (first.key().equals(second.key())) {
      throw new ConfigException("the two copies of " + peer + " must be on different nodes");
    }
    Instant now = Instant.now();
    String former = Placement.NOBODY;
    if (Files.exists(placementFile())) {
      Placement last = placement();
      if (!last.peer().equals(peer)) {
        throw new ConfigException(
            root + " is the folder of " + last.peer() + "; each peer needs one of its own");
      }
      // Signing twice for the same new primary must not forget which one came before.
      String before = last.primary().key();
      String candidate = before.equals(first.key()) ? last.formerPrimary() : before;
      former = keepTokens && !candidate.equals(second.key()) ? candidate : Placement.NOBODY;
      now = Instant.ofEpochMilli(Math.max(now.toEpochMilli(), last.signedAtMillis() + 1));
    }
    KeyPair keys = Files.exists(root.resolve(KEY)) ? keys() : Keys.generate();
    Placement placement = Placement.sign(keys, peer, now, first, second, former);
    if (!Files.exists(root.resolve(KEY))) {
      TextFiles.createSecret(root.resolve(KEY), Pem.of(keys));
    }
    TextFiles.replace(placementFile(), placement.text());
    return placement;
  }

  /** Stands in for an owner's token at the primary, for a few minutes. */
  public String proof() {
    return OwnerProof.sign(keys().getPrivate(), placement(), Instant.now());
  }

  public Placement placement() {
    return TextFiles.parse(placementFile(), Placement::read);
  }

  public Path placementFile() {
    return root.resolve("placement.txt");
  }

  /** Fills a new folder. */
  void create(KeyPair keys, Placement placement) {
    TextFiles.createSecret(root.resolve(KEY), Pem.of(keys));
    TextFiles.create(placementFile(), placement.text());
  }

  private KeyPair keys() {
    return TextFiles.parse(root.resolve(KEY), Pem::keys);
  }
}
