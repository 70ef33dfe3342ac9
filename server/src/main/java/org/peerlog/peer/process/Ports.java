package org.peerlog.peer.process;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** This machine's TCP ports. */
public final class Ports {
  private Ports() {}

  /** Sockets that share a port would also share it, silently, with another node of this user. */
  public static void requireUnused(String host, int port) throws IOException {
    try (var trial = new Socket()) {
      trial.setReuseAddress(true);
      trial.bind(new InetSocketAddress(host, port));
    }
  }
}
