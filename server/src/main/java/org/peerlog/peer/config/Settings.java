package org.peerlog.peer.config;

import static org.peerlog.peer.config.Setting.bytes;
import static org.peerlog.peer.config.Setting.duration;
import static org.peerlog.peer.config.Setting.longDuration;
import static org.peerlog.peer.config.Setting.number;
import static org.peerlog.peer.config.Setting.text;

import com.typesafe.config.Config;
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

  public static final Setting<Duration> LINKS_PATIENCE =
      add(
          duration(
              "links.patience",
              "3s",
              "How long a node may stay silent after it was asked for a sign of life, before its"
                  + " link is closed and writes that need it are refused."));

  public static final Setting<Duration> LINKS_SUSPICION =
      add(
          duration(
              "links.suspicion",
              "250ms",
              "How long such a silence may last, beyond two round trips, before queries turn to"
                  + " other copies. The link stays open."));

  public static final Setting<Long> LINKS_BACKLOG =
      add(
          bytes(
              "links.backlog",
              "0",
              1 << 20,
              "Memory for the frames that wait to be sent, read or handled, for all other nodes"
                  + " together. One node may take half of what is free, and then loses its link. 0:"
                  + " a fifth of the heap, and at least 96 MiB."));

  public static final Setting<Integer> HTTP_THREADS =
      add(number("http.threads", 0, 0, 64, "Threads for clients. 0: one for every four cores."));

  public static final Setting<Integer> HTTP_CONNECTIONS =
      add(
          number(
              "http.connections",
              0,
              0,
              1_000_000,
              "The most connections from clients. Beyond it, whoever has the most loses one. 0: one"
                  + " for each 128 KiB of the heap, up to 10,000."));

  public static final Setting<Long> HTTP_BODY =
      add(bytes("http.body", "16MiB", 1024, "The largest request body, other than CSV."));

  public static final Setting<Duration> HTTP_PATIENCE =
      add(
          duration(
              "http.patience",
              "30s",
              "How long a client may take to send a request, or go without reading its answer."));

  public static final Setting<String> CONSOLE_CERTIFICATE =
      add(
          text(
              "console.certificate",
              "",
              "A PEM file with a certificate that browsers trust, and its chain. The console and"
                  + " the API are then served with it too, on console.port. A path may be relative"
                  + " to the node's folder."));

  public static final Setting<String> CONSOLE_KEY =
      add(
          text(
              "console.key",
              "",
              "That certificate's key, in PEM form and with no password. Empty: it is in the same"
                  + " file."));

  public static final Setting<Integer> CONSOLE_PORT =
      add(
          number(
              "console.port",
              7443,
              1,
              65_535,
              "The port that shows console.certificate, if that is set."));

  public static final Setting<Duration> SHUTDOWN_GRACE =
      add(duration("shutdown.grace", "5s", "How long requests under way may go on after SIGTERM."));

  public static final Setting<Integer> QUERY_THREADS =
      add(
          number(
              "query.threads", 0, 0, 1024, "Threads that evaluate queries. 0: one for each core."));

  public static final Setting<Long> REQUEST_MEMORY =
      add(
          bytes(
              "request.memory",
              "0",
              8 << 20,
              "Memory for all requests: their bodies, plans, tables, unread answers and writes. 0:"
                  + " half of the heap."));

  public static final Setting<Long> REQUEST_SPILL =
      add(
          bytes(
              "request.spill",
              "0",
              1 << 20,
              "Disk for the answers and walks that are too large for memory, all together. 0: four"
                  + " times request.memory."));

  public static final Setting<Long> QUERY_CACHE =
      add(
          bytes(
              "query.cache",
              "0",
              0,
              "Memory for remembering, across queries, what subgoals expand to. 0: a fifth of the"
                  + " heap, up to 2 GiB."));

  public static final Setting<Integer> QUERY_SORT_ABOVE =
      add(
          number(
              "query.sort-above",
              8,
              0,
              65_536,
              "With more nodes than this, small batches go sealed by way of the origin."));

  public static final Setting<Long> CONFIRM_MEMORY =
      add(
          bytes(
              "confirm.memory",
              "0",
              0,
              "Memory outside the heap for confirming what customers have kept, at 32 bytes a"
                  + " part. 0: an eighth of the heap's size. At most half of that size is used."));

  // It keeps a peer's bills off the disks of customers that follow the protocol. It is off because
  // they can save any answer anyway, and each of their nights then costs this peer what the first
  // did. Turn it on, at all of the peer's nodes, if a contract forbids such copies. See
  // journal/kept-tables.md.
  public static final Setting<List<String>> CONFIRM_OPT_OUT =
      add(
          new Setting<>(
              "confirm.opt-out",
              "[]",
              "The peers on this node whose answers other nodes are not to keep. They are sent in"
                  + " full each time.",
              "a list of peers' names",
              Config::getStringList,
              _ -> true));

  public static final Setting<Long> KEPT_DISK =
      add(
          bytes(
              "kept.disk",
              "0",
              1 << 20,
              "Disk for the records that this node's queries were given, which later ones only have"
                  + " confirmed. 0: as much as the heap, up to 8 GiB."));

  public static final Setting<Long> PATHS_MEMORY =
      add(
          bytes(
              "paths.memory",
              "0",
              0,
              "Memory for remembering long chains of calls, such as supply loops. 0: a twelfth of"
                  + " the heap."));

  // It keeps a peer's place in long chains out of other nodes' memory. That gain was not measured.
  // It is off because paths show a member nothing that it could not ask for, and without them a
  // long loop takes a hop for each link. Turn it on, at both of the peer's nodes, if a former place
  // in a chain must not show. See journal/path-tickets.md.
  public static final Setting<List<String>> PATHS_OPT_OUT =
      add(
          new Setting<>(
              "paths.opt-out",
              "[]",
              "The peers on this node that are on no remembered path. Long loops through them are"
                  + " slow.",
              "a list of peers' names",
              Config::getStringList,
              _ -> true));

  public static final Setting<Boolean> PATHS_PROBE =
      add(
          new Setting<>(
              "paths.probe",
              "true",
              "Whether this node's peers follow their own bills when idle, to find loops before an"
                  + " audit meets them.",
              "true or false",
              Config::getBoolean,
              _ -> true));

  public static final Setting<Long> STORE_MEMORY =
      add(
          bytes(
              "store.memory",
              "0",
              1 << 20,
              "Memory for the stores' caches and write buffers. 0: two thirds of the heap's size,"
                  + " up to 1 GiB. An eighth of it is on the heap."));

  public static final Setting<Duration> STORE_RETENTION =
      add(
          longDuration(
              "store.retention", "30d", "How long an old version can still be read with as_of."));

  public static final Setting<Long> STORE_LOG =
      add(
          bytes(
              "store.log",
              "64MiB",
              1024,
              "Each copy's log of recent writes. A partner that is further behind gets a whole"
                  + " checkpoint."));

  public static final Setting<Long> DISCLOSURE_LOG =
      add(
          bytes(
              "access.disclosure-log",
              "1GiB",
              1 << 20,
              "Disk for each copy's disclosure log. Beyond it, the oldest entries are removed."));

  // It lets auditors sign in with their company's JWTs, which need no entry in the list of tokens.
  // That list never shrinks, and is sent whole between copies, at about 80 bytes a token. No gain
  // in speed was measured. It is off because only the owner can say whose signature to trust. Turn
  // it on if a member has an identity provider, or more than some thousands of tokens. See
  // journal/access.md.
  public static final Setting<List<ProviderSetting>> IDENTITY_PROVIDERS =
      add(
          new Setting<>(
              "access.identity-providers",
              "[]",
              "Whose JWTs make an auditor, at most one for each peer: [{peer = acme, issuer ="
                  + " \"https://id.acme.example\", audience = peerlog, keys ="
                  + " \"https://id.acme.example/jwks\", name-claim = email, require = {groups ="
                  + " auditors}}]. The keys may also be a file in this folder.",
              "a list of {peer, issuer, audience, keys, name-claim, require}, with keys an https"
                  + " URL or a file, and with a claim that only your auditors have, as in require ="
                  + " {groups = auditors}",
              ProviderSetting::readAll,
              _ -> true));

  private Settings() {}

  static List<Setting<?>> all() {
    return List.copyOf(ALL);
  }

  private static <T> Setting<T> add(Setting<T> setting) {
    ALL.add(setting);
    return setting;
  }
}
