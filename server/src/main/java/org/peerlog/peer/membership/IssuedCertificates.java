package org.peerlog.peer.membership;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Register;

/**
 * Every certificate that the authority has issued: each node's latest, and in {@code earlier/}
 * those that it replaced. Nodes go by the directory, but clients go by certificates, so those that
 * the directory no longer bears out must be revoked.
 */
record IssuedCertificates(Path folder) {
  Path fileOf(String node) {
    return folder.resolve(node + ".pem");
  }

  X509Certificate latest(String node) {
    return TextFiles.parse(fileOf(node), Pem::certificate);
  }

  void replace(String node, X509Certificate certificate) {
    if (!Files.exists(fileOf(node))) {
      TextFiles.create(fileOf(node), Pem.of(certificate));
      return;
    }
    X509Certificate last = latest(node);
    Path kept = folder.resolve("earlier").resolve(last.getSerialNumber().toString(16) + ".pem");
    if (!Files.exists(kept)) {
      TextFiles.create(kept, Pem.of(last));
    }
    TextFiles.replace(fileOf(node), Pem.of(certificate));
  }

  /**
   * The text of {@code ca.pem}: the authorities' certificates, and once any certificate has been
   * revoked, a revocation list from each and the {@link #revokedKeys}.
   */
  String trustFile(List<Authority> authorities, Register register, Instant now) {
    List<X509Certificate> revoked =
        all().stream()
            .filter(issued -> issued.getNotAfter().toInstant().isAfter(now))
            .filter(issued -> !isBorneOut(issued, register))
            .toList();
    var text = new StringBuilder();
    authorities.forEach(authority -> text.append(Pem.of(authority.certificate())));
    Set<String> keys = revokedKeys(register);
    if (!revoked.isEmpty() || !keys.isEmpty()) {
      authorities.forEach(authority -> text.append(authority.revocationList(revoked, now)));
    }
    long before = Authority.validFrom(now).getEpochSecond();
    keys.forEach(key -> text.append("revoked-key " + key + " " + before + "\n"));
    return text.toString();
  }

  /**
   * A revocation list goes by serial numbers, and a folder that was restored lacks those that were
   * issued after its backup. So clients are also told each key that is out, with a host that it has
   * left or a star. They refuse only the certificates issued so far, since a key may come back.
   */
  private Set<String> revokedKeys(Register register) {
    var keys = new TreeSet<String>();
    register.dismissals().forEach(dismissal -> keys.add(dismissal.key() + " *"));
    Map<String, List<Register.Node>> listed =
        register.nodes().stream().collect(groupingBy(Register.Node::key));
    for (X509Certificate issued : all()) {
      String key = Keys.fingerprint(issued.getPublicKey());
      if (!listed.containsKey(key)) {
        keys.add(key + " *");
      } else if (listed.get(key).stream()
          .noneMatch(node -> Authority.namesHost(issued, node.address().host()))) {
        keys.add(key + " " + Authority.hostOf(issued));
      }
    }
    return keys;
  }

  /** Notes for each node which of its peers it may not have installed a certificate for. */
  Register withAddedPeers(Register register) {
    Map<String, List<X509Certificate>> byKey =
        all().stream().collect(groupingBy(issued -> Keys.fingerprint(issued.getPublicKey())));
    return register.withAddedPeers(
        node -> {
          List<Claims> claims =
              byKey.getOrDefault(node.key(), List.of()).stream().map(Claims::of).toList();
          return register.peersOn(node.address().id()).stream()
              .filter(peer -> claims.stream().anyMatch(each -> !each.peers().contains(peer)))
              .toList();
        });
  }

  /** A restored folder may have an earlier certificate, whose key must not be certified again. */
  void checkLatestAreListed(Register register) {
    List<String> outdated =
        register.nodes().stream()
            .filter(node -> !hasCertificateOf(node, register))
            .map(node -> node.address().name())
            .toList();
    if (!outdated.isEmpty()) {
      throw new ConfigException(
          ("%s lacks the present certificate of %s, so it may be from a backup. First give each"
                  + " such node's latest request.pem to `peerlog authority admit` again.")
              .formatted(folder, String.join(", ", outdated)));
    }
  }

  private boolean hasCertificateOf(Register.Node node, Register register) {
    if (!Files.exists(fileOf(node.address().name()))) {
      return false;
    }
    X509Certificate last = latest(node.address().name());
    return isBorneOut(last, register)
        && Claims.of(last).peers().containsAll(register.peersOn(node.address().id()));
  }

  private static boolean isBorneOut(X509Certificate issued, Register register) {
    return register
        .node(Claims.of(issued).node())
        .filter(node -> node.key().equals(Keys.fingerprint(issued.getPublicKey())))
        .filter(node -> Authority.namesHost(issued, node.address().host()))
        .isPresent();
  }

  List<X509Certificate> all() {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(file -> file.toString().endsWith(".pem"))
          .sorted()
          .map(file -> TextFiles.parse(file, Pem::certificate))
          .toList();
    } catch (IOException e) {
      throw new ConfigException("cannot read " + folder + ": " + e.getMessage(), e);
    }
  }
}
