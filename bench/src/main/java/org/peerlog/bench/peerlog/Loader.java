package org.peerlog.bench.peerlog;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.concurrent.atomic.AtomicLong;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.StandardRules;
import org.peerlog.keelworks.AddedRules;
import org.peerlog.keelworks.Facts;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Portfolios;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.graph.Parts;

/**
 * Streams one peer's rules and facts from the generator. The last write records its own version in
 * {@code loaded}, from which a driver on any machine can tell how many writes a version holds.
 */
public final class Loader {
  private Loader() {}

  /** Returns the number of facts sent. */
  public static long load(Keelworks world, int peer, PeerClient owner) throws IOException {
    long version =
        owner.installRules(
            world.hasStandardRules()
                ? StandardRules.text() + AddedRules.of(world, peer) + Practice.BOOKKEEPING
                : world.practice(peer).rules(world.sourcing(peer)));
    long rows = 0;
    for (Relation relation : Facts.relations(world, peer)) {
      var generated = new AtomicLong(-1);
      PeerClient.Loaded saved =
          owner.load(relation.id(), () -> csv(world, peer, relation, generated));
      if (saved.rows() != generated.get()) {
        throw new IOException(
            "%s saved %s rows of %s, not %s"
                .formatted(owner.peer(), saved.rows(), relation.id(), generated));
      }
      rows += saved.rows();
      version = Math.max(version, saved.version());
    }
    var last = new Changes().add("loaded", version + 1).ifVersion(version);
    if (AddedRules.acceptsSuccessors(world, peer)) {
      last.add("superseded", "OLD-A", "OLD-B").add("superseded", "OLD-B", "OLD-C");
    }
    if (world.hasStandardRules()) {
      Portfolios.productsOf(world, peer).forEach((long id) -> last.add("product", Parts.name(id)));
    }
    // Real members buy from non-members, so the rules must find `outside` in use.
    owner.write(world.hasStandardRules() ? last.add("outside", "Fasteners Inc.") : last);
    return rows;
  }

  private static InputStream csv(Keelworks world, int peer, Relation relation, AtomicLong rows) {
    try {
      Pipe pipe = Pipe.open();
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                try (var out = Channels.newOutputStream(pipe.sink())) {
                  rows.set(Facts.write(world, peer, relation, out));
                } catch (IOException _) {
                  // The upload was given up, and reports why.
                }
              });
      return Channels.newInputStream(pipe.source());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
