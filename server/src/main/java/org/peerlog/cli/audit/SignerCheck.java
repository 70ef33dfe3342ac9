package org.peerlog.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.record.RecordTrust;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.TrustException;

/**
 * Who signed a record that is to be asked again.
 *
 * @param isPeersOwn whether one of the peer's present nodes did, and so has run its query already
 * @param warnings each begins a new line
 */
record SignerCheck(boolean isPeersOwn, String warnings) {
  /**
   * @throws TrustException if it has a signature that is false
   */
  static SignerCheck of(AuditRecord record, PeerClient peer, Optional<Path> authorityFile)
      throws IOException {
    if (record.signature() == null) {
      return new SignerCheck(false, "\nWARNING: it is not signed, so anyone may have written it.");
    }
    RecordSignature signature = record.checkSignature();
    Placement placement = Placement.read(peer.get("/placement").path("placement").asText());
    if (placement.names(Keys.fingerprint(signature.certificate().getPublicKey()))) {
      return new SignerCheck(true, "");
    }
    if (authorityFile.isEmpty()) {
      if (!signature.showsPlacement()) {
        throw new TrustException(
            "nothing shows that its signer ever held the peer; give the latest ca.pem, with --ca");
      }
      return new SignerCheck(
          false,
          "\nWARNING: its signer does not hold the peer now, and may be anyone. Give --ca to check"
              + " the signature.");
    }
    var warnings = new StringBuilder();
    TextFiles.parse(authorityFile.get(), RecordTrust::new)
        .check(signature, record.date())
        .forEach(doubt -> warnings.append("\nWARNING: ").append(doubt).append('.'));
    return new SignerCheck(false, warnings.toString());
  }
}
