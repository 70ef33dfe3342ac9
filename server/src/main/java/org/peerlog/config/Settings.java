package org.peerlog.config;

import static org.peerlog.config.Setting.bytes;
import static org.peerlog.config.Setting.duration;
import static org.peerlog.config.Setting.flag;
import static org.peerlog.config.Setting.number;
import static org.peerlog.config.Setting.text;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Every setting of a node. The commented file and its checks are both made from this list. */
public final class Settings {
  private static final List<Setting<?>> ALL = new ArrayList<>();

  public static final Setting<String> LISTEN =
      add(
          text(
              "listen",
              "",
              "The address to listen on. Empty: the node's host if that is loopback, otherwise"
                  + " every interface."));

  public static final Setting<Integer> HTTP_PORT =
      add(
          number(
              "http.port",
              0,
              0,
              65_535,
              "The port for clients, if a proxy stands in front. 0: the one in the directory."));

  public static final Setting<Integer> LINKS_PORT =
      add(
          number(
              "links.port",
              0,
              0,
              65_535,
              "The port for other nodes, if a proxy stands in front. 0: the one in the"
                  + " directory."));

  public static final Setting<Integer> LINKS_THREADS =
      add(
          number(
              "links.threads",
              0,
              0,
              64,
              "Threads for links. 0: one for every four cores, up to four."));

  public static final Setting<Boolean> LINKS_PREDIAL =
      add(
          flag(
              "links.predial",
              true,
              "Whether to connect to every other node in the background after starting, so that"
                  + " first queries do not wait for handshakes."));

  public static final Setting<Duration> LINKS_PATIENCE =
      add(
          duration(
              "links.patience",
              "1s",
              "How long a node may stay silent after it was asked for a sign of life, before its"
                  + " other copy is used instead."));

  public static final Setting<Long> LINKS_BACKLOG =
      add(
          bytes(
              "links.backlog",
              "128MiB",
              1 << 20,
              "How much may wait to be sent on one link before the link is given up."));

  public static final Setting<Boolean> LINKS_NATIVE =
      add(
          flag(
              "links.native",
              true,
              "Whether to use epoll and BoringSSL where they load. Otherwise the JDK's own sockets"
                  + " and TLS are used; the two kinds of node work together."));

  private Settings() {}

  static List<Setting<?>> all() {
    return List.copyOf(ALL);
  }

  private static <T> Setting<T> add(Setting<T> setting) {
    ALL.add(setting);
    return setting;
  }
}
