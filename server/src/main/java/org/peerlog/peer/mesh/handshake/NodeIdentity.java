package org.peerlog.peer.mesh.handshake;

import java.security.cert.X509Certificate;
import java.time.Instant;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;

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
    if (lane != Lane.QUERY
        && signed.directory().peers().stream()
            .noneMatch(peer -> peer.livesOn(other.id()) && peer.livesOn(folder.id()))
        && !succeeds(signed, folder.id(), other.id())
        && !succeeds(signed, other.id(), folder.id())
        && !folder.hasHandoverWith(other.id())) {
      throw new TrustException(
          "nodes %s and %s share no peer, so the %s lane is closed between them"
              .formatted(other.name(), folder.address().name(), lane));
    }
    return new NodeIdentity(other.id(), lane, certificate, signed.serial());
  }

  /** Whether one node holds a peer that another has left, and has not been signed off from. */
  private static boolean succeeds(SignedDirectory signed, int holder, int former) {
    Directory directory = signed.directory();
    String key = directory.keyOf(former);
    return directory.peers().stream()
        .filter(peer -> peer.livesOn(holder))
        .anyMatch(
            peer ->
                directory.formerCopies(peer).stream()
                        .anyMatch(copy -> !copy.isOff() && copy.key().equals(key))
                    || isOnlyNamedAsPrimary(
                        signed.register().placement(peer.name().toString()), key));
  }

  /** A placement in the first format names a former primary, and lists no former copies. */
  private static boolean isOnlyNamedAsPrimary(Placement placement, String key) {
    History history = placement.history();
    return history.formerPrimaries().contains(key)
        && history.formerCopies().stream().noneMatch(copy -> copy.host().key().equals(key))
        && !placement.moves().areAllOthersOff();
  }
}
