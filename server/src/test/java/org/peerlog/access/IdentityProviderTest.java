package org.peerlog.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.access.Issuer.goodClaims;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityProviderTest {
  private static final Caller DANA = new Caller("jwt:dana", Role.AUDITOR);

  @Test
  void refusesWhatIsForgedExpiredOrMeantForAnother(@TempDir Path folder) throws Exception {
    var issuer = new Issuer();
    var provider =
        Issuer.trusting(Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri());
    assertThat(provider.verify(issuer.sign(goodClaims()))).isEqualTo(DANA);

    var signedWithThePublicKey =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), goodClaims().build());
    signedWithThePublicKey.sign(new MACSigner(issuer.publicKeys()));
    var refused =
        Map.of(
            "another's key", new Issuer().sign(goodClaims()),
            "no signature", new PlainJWT(goodClaims().build()).serialize(),
            "the public key as a secret", signedWithThePublicKey.serialize(),
            "expired",
                issuer.sign(goodClaims().expirationTime(Date.from(Instant.now().minusSeconds(60)))),
            "not yet",
                issuer.sign(goodClaims().notBeforeTime(Date.from(Instant.now().plusSeconds(500)))),
            "no expiry", issuer.sign(goodClaims().expirationTime(null)),
            "no name", issuer.sign(goodClaims().subject(null)),
            "another audience", issuer.sign(goodClaims().audience("payroll")),
            "another issuer", issuer.sign(goodClaims().issuer("https://id.smelt.example")),
            "garbage", "a.b.c");
    assertThatThrownBy(
            () -> provider.verify(issuer.sign(goodClaims().subject("dana\nINFO forged"))))
        .isInstanceOf(UnauthenticatedException.class)
        .hasMessageNotContaining("forged");
    assertThatThrownBy(() -> provider.verify("bnVsbA.e30.c2ln"), "a header that is null")
        .isInstanceOf(UnauthenticatedException.class);
    refused.forEach(
        (why, jwt) -> {
          assertThatThrownBy(() -> provider.verify(jwt), why)
              .isInstanceOf(UnauthenticatedException.class)
              .hasMessageNotContaining(jwt);
          assertThat(provider.recognise(jwt, 0)).as(why).isNull();
        });
  }

  @Test
  void fetchesPublishedKeysAndRemembersAJwtOnlyUntilItExpires() throws Exception {
    var issuer = new Issuer();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(issuer.publicKeys().getBytes(UTF_8));
          }
        });
    server.start();
    try {
      URI root = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var provider = Issuer.trusting(root.resolve("/keys"));
      String jwt = issuer.sign(goodClaims());
      assertThat(provider.verify(jwt)).isEqualTo(DANA);
      assertThat(provider.recognise(jwt, Instant.now().toEpochMilli())).isEqualTo(DANA);
      assertThat(provider.recognise(jwt, Instant.now().plusSeconds(601).toEpochMilli())).isNull();
      assertThatThrownBy(() -> Issuer.trusting(root.resolve("/gone")).verify(jwt))
          .isInstanceOf(IOException.class);
    } finally {
      server.stop(0);
    }
  }
}
