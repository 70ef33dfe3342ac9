package org.peerlog.peer.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;

/** The signing half of an identity provider. */
public final class Issuer {
  static final String NAME = "https://id.acme.example";

  private final ECKey key = new ECKeyGenerator(Curve.P_256).keyID("one").generate();

  public Issuer() throws JOSEException {}

  public String publicKeys() {
    return new JWKSet(key).toString();
  }

  public static IdentityProvider trusting(URI keys) throws IOException {
    return new IdentityProvider(
        NAME, "peerlog", keys, "sub", Map.of(List.of("groups"), "auditors"));
  }

  public static JWTClaimsSet.Builder goodClaims() {
    var expires = Date.from(Instant.now().plusSeconds(600));
    return new JWTClaimsSet.Builder()
        .issuer(NAME)
        .audience("peerlog")
        .subject("dana")
        .claim("groups", List.of("staff", "auditors"))
        .expirationTime(expires);
  }

  public String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    return sign(claims, "one", "JWT");
  }

  String sign(JWTClaimsSet.Builder claims, String keyId, String type) throws JOSEException {
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256)
                .keyID(keyId)
                .type(new JOSEObjectType(type))
                .build(),
            claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }
}
