package org.peerlog.cli.input;

import java.io.IOException;
import org.peerlog.client.PeerClient;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;

/** The stored relations that a file's rows must fit. A loader's token may read them. */
public final class Declarations {
  private Declarations() {}

  /** A peer that has never been written gets the standard rules with its first facts. */
  public static Program of(PeerClient peer) throws IOException {
    PeerClient.Status status = peer.status();
    boolean isNew = status.isServing() && status.version() == 0;
    return Program.parse(isNew ? StandardRules.text() : peer.declarations());
  }
}
