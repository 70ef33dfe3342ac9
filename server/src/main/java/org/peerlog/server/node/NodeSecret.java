package org.peerlog.server.node;

import java.security.PrivateKey;
import java.util.function.Supplier;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.trust.Credentials;

/** Derives the node's secret once for each of its keys. Any thread may call. */
final class NodeSecret implements Supplier<SecretKey> {
  private record Derived(PrivateKey from, SecretKey secret) {}

  private final Supplier<Credentials> credentials;
  private volatile @Nullable Derived last;

  NodeSecret(Supplier<Credentials> credentials) {
    this.credentials = credentials;
  }

  @Override
  public SecretKey get() {
    Credentials now = credentials.get();
    if (last instanceof Derived known && known.from.equals(now.key())) {
      return known.secret;
    }
    var derived = new Derived(now.key(), now.secret());
    last = derived;
    return derived.secret;
  }
}
