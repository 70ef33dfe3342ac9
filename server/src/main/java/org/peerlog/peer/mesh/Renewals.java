package org.peerlog.peer.mesh;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.TrustException;

/**
 * The certificates of a connection's two ends, which may be renewed while it lasts. TLS has proven
 * the other end's key, so any certificate that the authority issued for that key speaks for it.
 */
final class Renewals {
  /** Twice what a handshake can carry, since this is text. */
  private static final int MOST_BYTES = 64 << 10;

  private X509Certificate shown;
  private X509Certificate theirs;

  /** Checked only when it is needed, so that sending many costs this node nothing. */
  private byte @Nullable [] offered;

  Renewals(X509Certificate shown, X509Certificate theirs) {
    this.shown = shown;
    this.theirs = theirs;
  }

  void show(X509Certificate own, Consumer<Frame> send) {
    if (!own.equals(shown)) {
      shown = own;
      send.accept(new Frame(Frame.Kind.CERTIFICATE, Pem.of(own).getBytes(US_ASCII)));
    }
  }

  void received(Frame frame) {
    if (frame.payload().length > MOST_BYTES) {
      throw new MalformedException("the certificate is too large");
    }
    offered = frame.payload();
  }

  /** An offer that is not believed is kept, since the authority's new key may be on its way. */
  X509Certificate theirs(List<X509Certificate> authorities) {
    try {
      if (offered != null) {
        X509Certificate renewed = Pem.certificate(new String(offered, US_ASCII));
        if (renewed.getPublicKey().equals(theirs.getPublicKey())
            && Credentials.isIssuedByOneOf(authorities, renewed)) {
          theirs = renewed;
          offered = null;
        }
      }
    } catch (TrustException _) {
      offered = null;
    }
    return theirs;
  }
}
