package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.access.TwoCopies.eventually;

import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.client.Http;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.mesh.TestMesh;
import org.peerlog.peer.trust.Keys;

/** The company's root stands for one that browsers trust. It issues through an intermediate. */
@Tag("long")
class ConsolePortTest {
  private final KeyPair root = Keys.generate();
  private final KeyPair intermediate = Keys.generate();
  private final int basePort = TestMesh.freePorts(5);
  @TempDir Path folder;
  private Path home;

  @BeforeEach
  void configure() throws Exception {
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(2), basePort).run();
    home = folder.resolve("nodes/n0");
    Files.writeString(
        home.resolve("node.conf"),
        "console { certificate = fullchain.pem, key = privkey.pem, port = %d }"
            .formatted(basePort + 4));
    write("root.pem", issue("root", root, "root", root));
  }

  @Test
  void aBrowserNeedsOnlyTheCompanysRootAndSeesARenewalWithNoRestart() throws Exception {
    KeyPair rsa = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    write("privkey.pem", rsa.getPrivate()); // In OpenSSL's traditional form.
    writeChain(rsa);
    try (Node _ = Node.start(home, null)) {
      assertThat(showsConsoleWith(rsa)).isTrue();

      KeyPair renewed = Keys.generate();
      writeChain(renewed);
      assertThat(showsConsoleWith(rsa)).isTrue();
      write("privkey.pem", new JcaPKCS8Generator(renewed.getPrivate(), null));
      eventually(() -> showsConsoleWith(renewed));
    }
  }

  @Test
  void aKeyThatIsNotTheCertificatesStopsTheStartAndNamesTheFiles() throws Exception {
    writeChain(Keys.generate());
    write("privkey.pem", new JcaPKCS8Generator(Keys.generate().getPrivate(), null));
    assertThatThrownBy(() -> Node.start(home, null))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("privkey.pem", "another key");
    Files.writeString(home.resolve("privkey.pem"), "no key");
    assertThatThrownBy(() -> Node.start(home, null)).hasMessageContaining("in PEM form");
  }

  private boolean showsConsoleWith(KeyPair keys) {
    var page = HttpRequest.newBuilder(URI.create("https://localhost:" + (basePort + 4))).build();
    try (HttpClient browser = Http.trusting(home.resolve("root.pem"))) {
      var reply = browser.send(page, BodyHandlers.ofString());
      assertThat(reply.body()).contains("<title>");
      var shown = reply.sslSession().orElseThrow().getPeerCertificates()[0];
      return shown.getPublicKey().equals(keys.getPublic());
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void writeChain(KeyPair keys) throws Exception {
    write(
        "fullchain.pem",
        issue("localhost", keys, "intermediate", intermediate),
        issue("intermediate", intermediate, "root", root));
  }

  private void write(String file, Object... blocks) throws IOException {
    try (var out = new JcaPEMWriter(Files.newBufferedWriter(home.resolve(file)))) {
      for (Object block : blocks) {
        out.writeObject(block);
      }
    }
  }

  private static X509CertificateHolder issue(
      String subject, KeyPair keys, String issuer, KeyPair issuersKeys) throws Exception {
    return new JcaX509v3CertificateBuilder(
            new X500Name("CN=" + issuer),
            BigInteger.valueOf(System.nanoTime()).abs(),
            Date.from(Instant.now().minusSeconds(60)),
            Date.from(Instant.now().plusSeconds(3600)),
            new X500Name("CN=" + subject),
            keys.getPublic())
        .addExtension(
            Extension.basicConstraints, true, new BasicConstraints(!subject.equals("localhost")))
        .addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(GeneralName.dNSName, subject)))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuersKeys.getPrivate()));
  }
}
