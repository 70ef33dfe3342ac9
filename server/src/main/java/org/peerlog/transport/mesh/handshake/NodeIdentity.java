package org.peerlog.transport.mesh.handshake;

import java.security.cert.X509Certificate;
import java.time.Instant;
import org.peerlog.config.NodeFolder;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.transport.Lane;
import org.peerlog.trust.SignedDirectory;
import org.peerlog.trust.TrustException;

/**
 * Why we believe that a connection leads to a certain node.
 *
 * @param serial of the directory that said so
 */
public record NodeIdentity(int node, Lane lane, X509Certificate certificate, long serial) {
  /**
   * Queries come from any member. Every other lane is only for nodes that share a peer with us,
   * except that a former holder needs them to confirm that it has stopped, and to say which tokens
   * it revoked.
   *
   * @param certificate whose issuer and holder TLS has checked
   * @throws TrustException if the current directory does not allow the connection
   */
  public static NodeIdentity check(NodeFolder folder, X509Certificate certificate, Lane lane) {
    SignedDirectory signed = folder.signedDirectory();
    NodeAddress other = signed.identify(certificate, Instant.now());
    if (other.id() == folder.id()) {
      throw new TrustException("both ends are node " + other.name() + "; is it running twice?");
    }
    boolean isHandover =
        lane != Lane.QUERY
            && (succeeds(signed.directory(), folder.id(), other.id())
                || succeeds(signed.directory(), other.id(), folder.id()));
    if (lane != Lane.QUERY
        && !isHandover
        && signed.directory().peers().stream()
            .noneMatch(peer -> peer.livesOn(other.id()) && peer.livesOn(folder.id()))) {
      throw new TrustException(
          "nodes %s and %s share no peer, so the %s lane is closed between them"
              .formatted(other.name(), folder.address().name(), lane));
    }
    return new NodeIdentity(other.id(), lane, certificate, signed.serial());
  }

  /** Whether one node holds a peer that another has left, and has not been signed off from. */
  private static boolean succeeds(Directory directory, int holder, int former) {
    return directory.peers().stream()
        .filter(peer -> peer.livesOn(holder))
        .flatMap(peer -> directory.formerCopies(peer).stream())
        .anyMatch(copy -> !copy.isOff() && copy.key().equals(directory.keyOf(former)));
  }
}
