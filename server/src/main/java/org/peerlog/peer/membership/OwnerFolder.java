package org.peerlog.peer.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.peerlog.peer.access.OwnerProof;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.KeyWrapping;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;

/** An owner's side: the key of one peer, and its latest placement. It need not be on any node. */
public record OwnerFolder(Path root) {
  private static final String KEY = "owner.key";

  /** Signs for two nodes, and first makes the folder and its key if need be. */
  public Placement place(
      String peer, JoinRequest primary, JoinRequest replica, OwnerChoices choices) {
    return place(peer, List.of(primary, replica), choices);
  }

  /** With no other choice than whether the peer keeps its tokens. */
  public Placement place(
      String peer, JoinRequest primary, JoinRequest replica, boolean keepTokens) {
    return place(peer, primary, replica, new OwnerChoices(!keepTokens, false, List.of()));
  }

  /**
   * @param nodes two or three, the primary first
   */
  public Placement place(String peer, List<JoinRequest> nodes, OwnerChoices choices) {
    List<Placement.Host> hosts = nodes.stream().map(Placement.Host::of).toList();
    if (hosts.stream().map(Placement.Host::key).distinct().count() < hosts.size()) {
      throw new ConfigException("the copies of " + peer + " must be on different nodes");
    }
    Instant now = Instant.now();
    Placement last = null;
    if (Files.exists(placementFile())) {
      last = placement();
      if (!last.peer().equals(peer)) {
        throw new ConfigException(
            root + " is the folder of " + last.peer() + "; each peer needs one of its own");
      }
      Succession.checkSurvivor(last, hosts, choices);
      now = Instant.ofEpochMilli(Math.max(now.toEpochMilli(), last.signedAtMillis() + 1));
    }
    KeyPair keys = Files.exists(root.resolve(KEY)) ? keys() : Keys.generate();
    List<String> fingerprints = hosts.stream().map(Placement.Host::key).toList();
    BinaryOperator<String> wrap =
        (node, name) ->
            KeyWrapping.wrap(keys.getPrivate(), nodes.get(fingerprints.indexOf(node)).key(), name);
    History history = Succession.of(last, hosts, now.toEpochMilli(), choices, wrap);
    Placement placement = Placement.sign(keys, peer, now, hosts, history.text());
    if (!Files.exists(root.resolve(KEY))) {
      TextFiles.createSecret(root.resolve(KEY), Pem.of(keys));
    }
    TextFiles.replace(placementFile(), placement.text());
    return placement;
  }

  /**
   * Refuses a primary that would find only an earlier primary's list, and so have no tokens.
   *
   * @param awaitingTakeover the keys of the nodes that say that their primary has not taken over
   */
  public void checkTokensCanFollow(JoinRequest primary, List<String> awaitingTakeover) {
    String key = Keys.fingerprint(primary.key());
    if (lastPlacement().orElse(null) instanceof Placement last
        && !last.names(key)
        && awaitingTakeover.stream().anyMatch(last::namesAsReplica)
        && last.history().formerPrimaries().stream().anyMatch(former -> !former.equals(key))) {
      throw new ConfigException(
          ("the replica of %s says that the primary at %s has not taken the tokens over, so the"
                  + " next one would have none. If that primary never ran, say"
                  + " --trust-earlier-primaries, and --former-is-off once every former copy is off."
                  + " If it did run, the replica's host is lying or has an"
                  + " old disk: say --drop-tokens.")
              .formatted(last.peer(), last.primary().url()));
    }
  }

  /**
   * Signs a new peer's first placement, unless that is done, and bundles it with the two requests.
   *
   * @return the file for the administrator
   */
  public Path apply(String peer, Path primaryRequest, Path replicaRequest) {
    JoinRequest primary = TextFiles.parse(primaryRequest, JoinRequest::read);
    JoinRequest replica = TextFiles.parse(replicaRequest, JoinRequest::read);
    for (JoinRequest request : List.of(primary, replica)) {
      if (!request.claims().peers().contains(peer)) {
        throw new ConfigException(
            "node %s asks to hold %s, and not %s"
                .formatted(request.claims().node(), request.claims().peers(), peer));
      }
    }
    Placement placement = lastPlacement().orElseGet(() -> place(peer, primary, replica, true));
    if (!placement.peer().equals(peer)
        || !placement.primary().equals(Placement.Host.of(primary))
        || !placement.replica().equals(Placement.Host.of(replica))) {
      throw new ConfigException(
          ("%s has signed for %s on other nodes. To move it, use `peerlog owner place`. If it was"
                  + " never admitted, begin again with a new folder")
              .formatted(root, placement.peer()));
    }
    var files = new LinkedHashMap<String, String>();
    files.put("primary.pem", TextFiles.read(primaryRequest));
    files.put("replica.pem", TextFiles.read(replicaRequest));
    files.put("placement.txt", placement.text());
    Path application = root.resolve("application.txt");
    TextFiles.replace(application, new Bundle(files).text(Bundle.Kind.APPLICATION));
    return application;
  }

  /** Stands in for an owner's token at the primary, for a few minutes. */
  public String proof() {
    return OwnerProof.sign(keys().getPrivate(), placement(), Instant.now());
  }

  public Placement placement() {
    return TextFiles.parse(placementFile(), Placement::read);
  }

  /** Empty if the folder is new. */
  public Optional<Placement> lastPlacement() {
    return Files.exists(placementFile()) ? Optional.of(placement()) : Optional.empty();
  }

  public Path placementFile() {
    return root.resolve("placement.txt");
  }

  private KeyPair keys() {
    return TextFiles.parse(root.resolve(KEY), Pem::keys);
  }
}
