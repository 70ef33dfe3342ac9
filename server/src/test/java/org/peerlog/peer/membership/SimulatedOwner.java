package org.peerlog.peer.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

/** The keys that an owner's folder hands out, by its real rules, to nodes with any names. */
public final class SimulatedOwner {
  public interface Wrapping {
    String wrap(String node, String name);
  }

  private final String ownerKey;
  private final Wrapping wrapping;
  private @Nullable Placement last;

  public SimulatedOwner(String ownerKey, Wrapping wrapping) {
    this.ownerKey = ownerKey;
    this.wrapping = wrapping;
  }

  /**
   * @param lastPrimary what that says when it is asked, or null if it is down
   */
  public CodeKeys sign(List<String> nodes, long nowMillis, @Nullable Status lastPrimary) {
    List<String> keys = nodes.stream().map(node -> Keys.sha256(node.getBytes(UTF_8))).toList();
    List<Placement.Host> hosts = keys.stream().map(key -> new Placement.Host("url", key)).toList();
    OwnerChoices heard = OwnerChoices.NONE;
    if (last != null && lastPrimary != null && lastPrimary.serving()) {
      String key = last.primary().key();
      var seen = List.of(new History.CompleteCopy(key, lastPrimary.filledUnderMillis()));
      heard =
          new OwnerChoices(
              false, false, false, false, seen, null, Map.of(key, lastPrimary.lastWriter()));
    }
    History history =
        Succession.of(
            last,
            hosts,
            nowMillis,
            heard,
            (key, name) -> wrapping.wrap(nodes.get(keys.indexOf(key)), name));
    Placement.Host third = hosts.size() > 2 ? hosts.get(2) : null;
    last =
        new Placement(
            "acme", ownerKey, nowMillis, hosts.get(0), hosts.get(1), third, history.text(), "");
    return Objects.requireNonNull(last.moves().codeKeys());
  }
}
