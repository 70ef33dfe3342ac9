package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.access.Issuer.goodClaims;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.opts.AllowWeakRSAKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityProviderTest {
  @Test
  void refusesWhatIsForgedExpiredOrMeantForAnother(@TempDir Path folder) throws Exception {
    var issuer = new Issuer();
    var provider =
        Issuer.trusting(Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri());
    Caller dana = provider.verify(issuer.sign(goodClaims()));
    assertThat(dana).isEqualTo(new Caller("jwt:dana", Role.AUDITOR, dana.alias()));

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
  void refusesAShortRsaKeyAndTakesALongOneFromTheSameSet(@TempDir Path folder) throws Exception {
    RSAKey weak = new RSAKeyGenerator(1024, true).keyID("weak").generate();
    RSAKey strong = new RSAKeyGenerator(2048).keyID("strong").generate();
    String keys = new JWKSet(List.of(weak, strong)).toString();
    var provider = Issuer.trusting(Files.writeString(folder.resolve("keys"), keys).toUri());

    assertThatThrownBy(() -> provider.verify(signed(weak, "weak"))).hasMessageContaining("2048");
    assertThatThrownBy(() -> provider.verify(signed(weak, null)))
        .isInstanceOf(UnauthenticatedException.class);
    assertThat(provider.verify(signed(strong, "strong")).role()).isEqualTo(Role.AUDITOR);
    assertThat(provider.verify(signed(strong, null)).role()).isEqualTo(Role.AUDITOR);
  }

  private static String signed(RSAKey key, @Nullable String keyId) throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(keyId).build();
    var jwt = new SignedJWT(header, goodClaims().build());
    jwt.sign(new RSASSASigner(key, Set.of(AllowWeakRSAKey.getInstance())));
    return jwt.serialize();
  }

  @Test
  void refusesIdTokensAndTakesAccessTokensOfTheSameType(@TempDir Path folder) throws Exception {
    var issuer = new Issuer();
    var provider =
        Issuer.trusting(Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri());

    for (JWTClaimsSet.Builder idToken :
        List.of(
            goodClaims().claim("nonce", "n-1"),
            goodClaims().claim("at_hash", "x"),
            goodClaims().claim("c_hash", "x"),
            goodClaims().claim("token_use", "id"),
            goodClaims().claim("typ", "ID"))) {
      assertThatThrownBy(() -> provider.verify(issuer.sign(idToken)))
          .isInstanceOf(UnauthenticatedException.class)
          .hasMessageContaining("send an access token");
    }
    for (JWTClaimsSet.Builder accessToken :
        List.of(
            goodClaims().claim("azp", "console").claim("auth_time", 1),
            goodClaims().claim("token_use", "access"),
            goodClaims().claim("typ", "Bearer").claim("nonce", "n-1").claim("scope", "openid"),
            goodClaims().claim("nonce", "n-1").claim("scp", "audit"))) {
      assertThat(provider.verify(issuer.sign(accessToken)).role()).isEqualTo(Role.AUDITOR);
    }
  }

  @Test
  void letsInOnlyThoseWithEveryRequiredClaim(@TempDir Path folder) throws Exception {
    var issuer = new Issuer();
    URI keys = Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri();
    Map<List<String>, String> required =
        Map.of(
            List.of("scope"),
            "audit",
            List.of("realm", "roles"),
            "auditor",
            List.of("team"),
            "quality",
            List.of("email_verified"),
            "true");
    var provider = new IdentityProvider(Issuer.NAME, "peerlog", keys, "sub", required);
    Supplier<JWTClaimsSet.Builder> auditor =
        () ->
            goodClaims()
                .claim("scope", "openid audit")
                .claim("realm", Map.of("roles", List.of("staff", "auditor")))
                .claim("team", "quality")
                .claim("email_verified", true);

    assertThat(provider.verify(issuer.sign(auditor.get())).role()).isEqualTo(Role.AUDITOR);
    for (JWTClaimsSet.Builder outsider :
        List.of(
            goodClaims(),
            auditor.get().claim("scope", "openid audit.none"),
            auditor.get().claim("realm", Map.of("roles", List.of())),
            auditor.get().claim("realm", "auditor"),
            auditor.get().claim("team", "not quality"),
            auditor.get().claim("email_verified", false))) {
      assertThatThrownBy(() -> provider.verify(issuer.sign(outsider)))
          .isInstanceOf(UnauthenticatedException.class)
          .hasMessageContaining("does not make you an auditor");
    }
  }

  @Test
  void takesAccessTokensFromAProviderWhoseClockIsAhead(@TempDir Path folder) throws Exception {
    var issuer = new Issuer();
    var provider =
        Issuer.trusting(Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri());
    var early = goodClaims().notBeforeTime(Date.from(Instant.now().plusSeconds(30)));
    for (String jwt :
        List.of(issuer.sign(early), issuer.sign(goodClaims(), "one", "application/at+jwt"))) {
      assertThat(provider.verify(jwt).name()).isEqualTo("jwt:dana");
    }
  }

  @Test
  void anOutageOfTheProviderIsNeverTakenForAForgery() throws Exception {
    var issuer = new Issuer();
    var isUp = new AtomicBoolean(true);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(isUp.get() ? 200 : 503, 0);
            exchange.getResponseBody().write(issuer.publicKeys().getBytes(UTF_8));
          }
        });
    server.start();
    try {
      URI keys = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var running = Issuer.trusting(keys);
      var restarted = Issuer.trusting(keys);
      var _ = running.verify(issuer.sign(goodClaims()));
      isUp.set(false);
      for (int tries = 0; tries < 4; tries++) {
        assertThatThrownBy(() -> restarted.verify(issuer.sign(goodClaims())))
            .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> running.verify(issuer.sign(goodClaims(), "new", "JWT")))
            .isInstanceOf(IOException.class);
      }
      assertThat(running.verify(issuer.sign(goodClaims())).name()).isEqualTo("jwt:dana");
    } finally {
      server.stop(0);
    }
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
      Caller dana = provider.verify(jwt);
      assertThat(dana.name()).isEqualTo("jwt:dana");
      assertThat(provider.recognise(jwt, Instant.now().toEpochMilli())).isEqualTo(dana);
      assertThat(provider.recognise(jwt, Instant.now().plusSeconds(601).toEpochMilli())).isNull();
      assertThatThrownBy(() -> Issuer.trusting(root.resolve("/gone")).verify(jwt))
          .isInstanceOf(IOException.class);
    } finally {
      server.stop(0);
    }
  }
}
