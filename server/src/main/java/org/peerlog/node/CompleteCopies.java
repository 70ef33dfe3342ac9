package org.peerlog.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import org.peerlog.access.Keyrings;
import org.peerlog.config.NodeFolder;
import org.peerlog.copy.Copies;
import org.peerlog.copy.Copy;
import org.peerlog.directory.Peer;
import org.peerlog.trust.SignedDirectory;

/**
 * The metric from which {@code owner place} learns that a copy has its peer's facts and tokens, so
 * that the other copy may be moved.
 */
final class CompleteCopies {
  private final NodeFolder folder;
  private final Copies copies;
  private final Keyrings keyrings;
  private final MultiGauge gauge;

  CompleteCopies(NodeFolder folder, Copies copies, Keyrings keyrings, MeterRegistry metrics) {
    this.folder = folder;
    this.copies = copies;
    this.keyrings = keyrings;
    gauge =
        MultiGauge.builder("peerlog.copy.complete.placement")
            .description("When the placement was signed, in ms; 0 without the facts or tokens")
            .register(metrics);
  }

  /** Call it once the copies and the keyrings have followed the current directory. */
  synchronized void follow() {
    SignedDirectory signed = folder.signedDirectory();
    String key = signed.directory().keyOf(folder.id());
    var rows = new ArrayList<MultiGauge.Row<?>>();
    for (Peer peer : folder.get().peers()) {
      if (peer.livesOn(folder.id())) {
        String name = peer.name().toString();
        long millis = signed.register().placement(name).signedAtMillis();
        rows.add(
            MultiGauge.Row.of(
                Tags.of("key", key, "peer", name), () -> isComplete(peer) ? millis : 0));
      }
    }
    gauge.register(rows, /* overwrite= */ true);
  }

  private boolean isComplete(Peer peer) {
    return copies.copy(peer.id()) instanceof Copy copy
        && copy.status().serving()
        && keyrings.isComplete(peer);
  }
}
