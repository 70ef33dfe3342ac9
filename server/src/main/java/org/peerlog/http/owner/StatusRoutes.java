package org.peerlog.http.owner;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.function.Supplier;
import org.peerlog.access.Keyrings;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Json;
import org.peerlog.language.StandardRelease;
import org.peerlog.release.Release;
import org.peerlog.replication.CopyState;
import org.peerlog.replication.Status;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;
import org.peerlog.transport.Releases;

/** How a peer's copies stand, and who the other peers are. */
public final class StatusRoutes {
  private final int thisNode;
  private final Supplier<Directory> directory;
  private final Keyrings keyrings;
  private final Releases releases;

  public StatusRoutes(
      int thisNode, Supplier<Directory> directory, Keyrings keyrings, Releases releases) {
    this.releases = releases;
    this.thisNode = thisNode;
    this.directory = directory;
    this.keyrings = keyrings;
  }

  public Future<?> status(Call call) {
    ObjectNode reply =
        thisCopy(call, call.copy().status()).put("peer", call.peer().name().toString());
    reply
        .putObject("caller")
        .put("name", call.caller().name())
        .put("role", call.caller().role().code());
    reply.put("release", Release.CURRENT.name());
    ArrayNode warnings = reply.putArray("warnings");
    for (NodeAddress node : directory.get().nodes()) {
      if (call.peer().livesOn(node.id())) {
        releases.whoMustUpgrade(directory.get(), thisNode, node.id()).ifPresent(warnings::add);
      }
    }
    if (call.copy().open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest)) {
      StandardRelease.warning(latest.program()).ifPresent(warnings::add);
    }
    return call.exchange().reply(reply);
  }

  public Future<?> members(Call call) {
    ObjectNode reply = Json.object();
    ArrayNode names = reply.putArray("members");
    directory.get().peers().forEach(peer -> names.add(peer.name().toString()));
    return call.exchange().reply(reply);
  }

  public Future<?> placement(Call call) {
    return call.exchange()
        .reply(Json.object().put("placement", keyrings.placement(call.peer()).text()));
  }

  public Future<?> copies(Call call) {
    Status status = call.copy().status();
    ObjectNode other = place(call.peer(), call.peer().partnerOf(thisNode));
    Status.Partner partner = status.partner();
    if (partner == null) {
      other.put("state", "out_of_touch");
    } else if (partner.state() == CopyState.STOPPED) {
      other.put("state", partner.state().label());
    } else {
      other.put("state", partner.state().label()).put("version", partner.storedVersion());
    }
    ObjectNode reply = Json.object();
    reply.putArray("copies").add(thisCopy(call, status)).add(other);
    return call.exchange().reply(reply);
  }

  private ObjectNode thisCopy(Call call, Status status) {
    boolean lacksTokens = status.serving() && !keyrings.isCurrent(call.peer());
    ObjectNode copy = place(call.peer(), thisNode);
    copy.put("state", (lacksTokens ? CopyState.CATCHING_UP : status.state()).label());
    // A copy that is not serving must not look empty, or an operator might give it up.
    copy.put("version", status.serving() ? status.version() : status.storedVersion());
    copy.put("paired", status.paired());
    // Any other reason may name the disk's files, which are no business of an auditor's.
    boolean maySeeReason = call.isOwner() || status.state() == CopyState.CONFLICT;
    return maySeeReason && !status.reason().isEmpty() ? copy.put("reason", status.reason()) : copy;
  }

  private ObjectNode place(Peer peer, int node) {
    ObjectNode copy = Json.object().put("role", node == peer.primary() ? "primary" : "replica");
    NodeAddress address = directory.get().node(node);
    return address == null ? copy : copy.put("node", address.name()).put("url", address.url());
  }
}
