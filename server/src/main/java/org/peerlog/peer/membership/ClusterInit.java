package org.peerlog.peer.membership;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TokenFile;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.Configuration;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;

/**
 * Founds a consortium and joins every member, all in one folder: for trials and tests, where one
 * person may hold every key. Nothing is written until all the input has been checked.
 *
 * @param hosts one for each node; a host may repeat
 * @param copies of each peer: 2 or 3
 * @param twins the numbers of nodes, two by two, that hold each other's replicas
 */
public record ClusterInit(
    Path folder,
    List<String> peers,
    List<String> hosts,
    int basePort,
    int copies,
    List<Integer> twins) {
  private static final int PORTS_FOR_EACH_NODE = 2;

  private record Member(JoinRequest request, KeyPair keys) {}

  /** With two copies of each peer. */
  public ClusterInit(Path folder, List<String> peers, List<String> hosts, int basePort) {
    this(folder, peers, hosts, basePort, 2, List.of());
  }

  public static List<String> loopback(int nodes) {
    return Collections.nCopies(Math.max(nodes, 0), "127.0.0.1");
  }

  /** One name a line. Blank lines, and those that start with #, are skipped. */
  public static List<String> readPeers(Path file) {
    List<String> lines = TextFiles.read(file).lines().map(String::strip).toList();
    var peers = new ArrayList<String>();
    for (int line = 0; line < lines.size(); line++) {
      String name = lines.get(line);
      if (name.isEmpty() || name.startsWith("#")) {
        continue;
      }
      String place = file + ":" + (line + 1) + ": ";
      try {
        Claims.checkName("peer", name);
      } catch (TrustException e) {
        throw new ConfigException(place + e.getMessage(), e);
      }
      if (lines.indexOf(name) < line) {
        throw new ConfigException(
            place + name + " is on line " + (lines.indexOf(name) + 1) + " too; remove one of them");
      }
      peers.add(name);
    }
    if (peers.isEmpty()) {
      throw new ConfigException(file + " names no peer; write one name on each line");
    }
    return peers;
  }

  /**
   * @throws ConfigException if the input is wrong, or the folder is in use
   */
  public void run() {
    if (copies != 2 && copies != 3) {
      throw new ConfigException("a peer has 2 or 3 copies, not " + copies);
    }
    if (hosts.size() < copies) {
      throw new ConfigException(
          "a cluster needs %d nodes or more, one for each copy of a peer".formatted(copies));
    }
    checkTwins();
    if (peers.stream().distinct().count() < peers.size()) {
      throw new ConfigException("a peer is named twice; each needs a name of its own");
    }
    for (String name : List.of("cluster.json", "ca.pem", "authority", "nodes", "owners")) {
      if (Files.exists(folder.resolve(name))) {
        throw new ConfigException(
            folder.resolve(name) + " exists already; choose another folder, or delete this one");
      }
    }
    try {
      List<Endpoint> endpoints = endpoints();
      List<List<Integer>> nodesOfPeers =
          IntStream.range(0, peers.size())
              .mapToObj(peer -> nodesOf(peer).boxed().toList())
              .toList();
      write(
          IntStream.range(0, hosts.size())
              .mapToObj(node -> member(node, endpoints.get(node), peersOn(node, nodesOfPeers)))
              .toList());
    } catch (TrustException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  private void checkTwins() {
    if (!twins.isEmpty() && copies != 2) {
      throw new ConfigException("twins hold both copies of a peer, so it can't have 3");
    }
    long real = twins.stream().filter(node -> node >= 0 && node < hosts.size()).distinct().count();
    if (real != twins.size() || real % 2 != 0) {
      throw new ConfigException(
          "twins are pairs of nodes from 0 to %d, such as 0:3,1:2, with no node named twice"
              .formatted(hosts.size() - 1));
    }
    List<Integer> others = nodesWithNoTwin();
    if (others.size() == 1 && others.getFirst() < peers.size()) {
      throw new ConfigException(
          ("node %d alone is no twin, so the replica of %s would be on a twin, and end that pair."
                  + " Name one pair fewer, or add a node")
              .formatted(others.getFirst(), peers.get(others.getFirst())));
    }
  }

  private IntStream nodesOf(int peer) {
    int listedAt = twins.indexOf(peer % hosts.size());
    if (listedAt >= 0) {
      return IntStream.of(twins.get(listedAt), twins.get(listedAt ^ 1));
    }
    List<Integer> ring = nodesWithNoTwin();
    int first = ring.indexOf(peer % hosts.size());
    return IntStream.range(first, first + copies).map(place -> ring.get(place % ring.size()));
  }

  /** They hold one another's replicas, since a twin may hold no peer that its twin lacks. */
  private List<Integer> nodesWithNoTwin() {
    return IntStream.range(0, hosts.size()).filter(node -> !twins.contains(node)).boxed().toList();
  }

  private List<String> peersOn(int node, List<List<Integer>> nodesOfPeers) {
    return IntStream.range(0, peers.size())
        .filter(peer -> nodesOfPeers.get(peer).contains(node))
        .mapToObj(peers::get)
        .toList();
  }

  /** Makes the folder of a peer's owner. */
  private Placement place(int peer, List<Member> members) {
    return new OwnerFolder(folder.resolve("owners").resolve(peers.get(peer)))
        .place(
            peers.get(peer),
            nodesOf(peer).mapToObj(node -> members.get(node).request()).toList(),
            OwnerChoices.NONE);
  }

  private List<Endpoint> endpoints() {
    var nodesOnHost = new HashMap<String, Integer>();
    var endpoints = new ArrayList<Endpoint>();
    for (String host : hosts) {
      String machine = host.equalsIgnoreCase("localhost") ? "127.0.0.1" : host;
      int port = basePort + PORTS_FOR_EACH_NODE * (nodesOnHost.merge(machine, 1, Integer::sum) - 1);
      endpoints.add(new Endpoint(host, port, port + 1));
    }
    return endpoints;
  }

  private static Member member(int node, Endpoint endpoint, List<String> peers) {
    KeyPair keys = Keys.generate();
    return new Member(
        new JoinRequest(Claims.of(name(node), peers), endpoint, keys.getPublic()), keys);
  }

  private void write(List<Member> members) {
    Register register = Register.EMPTY;
    for (JoinRequest request : members.stream().map(Member::request).toList()) {
      String key = Keys.fingerprint(request.key());
      register = register.withNode(request.claims().node(), request.endpoint(), key);
    }
    List<Placement> placements =
        IntStream.range(0, peers.size()).parallel().mapToObj(i -> place(i, members)).toList();
    for (int i = 0; i < peers.size(); i++) {
      register = register.withPeer(placements.get(i), nodesOf(i).toArray());
    }
    var admin = AuthorityFolder.create(folder.resolve("authority"), register);
    SignedDirectory directory = admin.directory();
    Authority authority = admin.current();
    String authorityPem = Pem.of(admin.certificate());
    TextFiles.create(folder.resolve("ca.pem"), authorityPem);

    String settings = Configuration.template();
    members.parallelStream()
        .forEach(
            member -> {
              String node = member.request().claims().node();
              String certificate =
                  Pem.of(
                      authority.issue(
                          member.request(), Instant.now(), AuthorityFolder.CERTIFICATE_LIFETIME));
              Path home = home(node);
              TextFiles.create(admin.issuedFile(node), certificate);
              TextFiles.createSecret(home.resolve(NodeFolder.KEY), Pem.of(member.keys()));
              TextFiles.create(home.resolve(NodeFolder.CERTIFICATE), certificate);
              TextFiles.create(home.resolve(NodeFolder.AUTHORITY), authorityPem);
              TextFiles.create(home.resolve(NodeFolder.DIRECTORY), directory.text());
              TextFiles.create(home.resolve(NodeFolder.CONFIGURATION), settings);
            });
    // Last, and secret because of its tokens: a folder that has this file is whole.
    TextFiles.createSecret(folder.resolve("cluster.json"), describe(register) + "\n");
  }

  private String describe(Register register) {
    ObjectNode cluster = JsonNodeFactory.instance.objectNode().put("ca", "ca.pem");
    ObjectNode nodes = cluster.putObject("nodes");
    for (Register.Node node : register.nodes()) {
      String name = node.address().name();
      nodes.putObject(name).put("url", node.address().url()).put("dir", "nodes/" + name);
    }
    List<ObjectNode> entries =
        register.peers().parallelStream().map(peer -> mintTokens(peer, register)).toList();
    ObjectNode byName = cluster.putObject("peers");
    for (int i = 0; i < peers.size(); i++) {
      byName.set(peers.get(i), entries.get(i));
    }
    return cluster.toPrettyString();
  }

  private ObjectNode mintTokens(Peer peer, Register register) {
    Token.Minted owner =
        Token.mint("owner", Role.OWNER, null, register.placement(peer.name().toString()));
    Token.Minted auditor =
        Token.mint("auditor", Role.AUDITOR, null, register.placement(peer.name().toString()));
    for (Path home : peer.nodes().stream().map(n -> home(name(n))).toList()) {
      try {
        TokenFile.of(home, peer.name().toString()).write(List.of(owner.token(), auditor.token()));
      } catch (IOException e) {
        throw new ConfigException("cannot write tokens in " + home + ": " + e.getMessage(), e);
      }
    }
    ObjectNode entry =
        JsonNodeFactory.instance
            .objectNode()
            .put("primary", name(peer.primary()))
            .put("replica", name(peer.replica()));
    if (peer.hasThreeCopies()) {
      entry.put("second_replica", name(peer.secondReplica()));
    }
    return entry.put("owner_token", owner.secret()).put("auditor_token", auditor.secret());
  }

  private Path home(String node) {
    return folder.resolve("nodes").resolve(node);
  }

  private static String name(int node) {
    return "n" + node;
  }
}
