package org.peerlog.cli.data;

import static java.net.HttpURLConnection.HTTP_CONFLICT;

import java.io.IOException;
import java.util.Collection;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.StandardRules;
import org.peerlog.language.Program;

/** Gives a new member the standard rules along with its first facts, so it need write no rules. */
public final class NewPeer {
  private NewPeer() {}

  /**
   * Installs them if the peer has never been written to, and they declare all these relations. At
   * such a peer the facts would otherwise be refused.
   */
  public static void prepare(PeerClient peer, Collection<String> relations) throws IOException {
    if (!StandardRules.RELATIONS.containsAll(relations) || !isNew(peer)) {
      return;
    }
    try {
      long version = peer.installRules(StandardRules.text(), /* ifVersion= */ 0);
      Screen.say(
          "Installed the standard rules at %s, which had none, now at version %d."
              .formatted(peer.peer(), version));
    } catch (RefusedException e) {
      if (e.status() != HTTP_CONFLICT) {
        throw e;
      }
      if (!peer.rules().equals(StandardRules.text())) {
        throw new Failure(
            Exit.FAILED,
            "%s was given other rules meanwhile, so nothing was saved; run this again"
                .formatted(peer.peer()));
      }
    }
  }

  /** The peer's rules, or those that {@link #prepare} would install. */
  public static Program rules(PeerClient peer) throws IOException {
    return Program.parse(isNew(peer) ? StandardRules.text() : peer.declarations());
  }

  /** A copy that is not serving may have lost its disk, and then its version means nothing. */
  static boolean isNew(PeerClient peer) throws IOException {
    PeerClient.Status status = peer.status();
    return status.isServing() && status.version() == 0;
  }
}
