package org.peerlog.peer.record;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.X509CertChainUtils;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.text.ParseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Standby;
import org.peerlog.peer.trust.TrustException;

/**
 * A node's word that it gave a record's answer: a JSON Web Signature (RFC 7515) over the record's
 * content hash, with the node's certificate in its header.
 *
 * <p>Invariant: an instance has been checked against its record and that certificate, which names
 * the record's peer. Whether the certificate is to be believed is for {@link RecordTrust} to say.
 *
 * @param asker the name of the token or the person that asked
 * @param authorities the text of the {@link AuthorityChain} at the time
 * @param epochs of the record's versions, by peer; empty from a node of release 0.3.0
 * @param admitted the verdict's, for a form; null from a node of release 0.4.0 or earlier
 * @param values of a screen: by declared value, how many parts have it
 * @param showsPlacement false if the signer stood by, and nothing here shows that it held the peer
 */
public record RecordSignature(
    X509Certificate certificate,
    String peer,
    String asker,
    String authorities,
    Map<String, String> epochs,
    @Nullable Long admitted,
    Map<String, Long> values,
    boolean showsPlacement) {
  private static final JOSEObjectType TYPE = new JOSEObjectType("peerlog-record+jws");

  /**
   * A node's key as it is now.
   *
   * @param placements by peer
   */
  public record Signer(
      Credentials credentials, AuthorityChain authorities, Map<String, Placement> placements) {
    /**
     * @param epochs of the versions. As a claim they leave the record's own fields and hashes as
     *     every release checks them.
     * @param values those of a screen, which are a claim too
     */
    public String sign(
        RecordHead head,
        RowHashes rows,
        Map<String, String> epochs,
        @Nullable Integer admitted,
        Map<String, Long> values,
        String asker) {
      Map<String, Object> claims = new LinkedHashMap<>();
      claims.put("iss", head.peer());
      claims.put("sub", asker);
      claims.put("content", head.contentHash(rows));
      claims.put("epochs", epochs);
      if (admitted != null) {
        claims.put("admitted", admitted);
      }
      if (!values.isEmpty()) {
        claims.put("values", values);
      }
      claims.put("authorities", authorities.text());
      if (Standby.of(credentials.certificate()).includes(head.peer())
          && placements.get(head.peer()) instanceof Placement placement) {
        claims.put("placement", placement.text());
      }
      try {
        JWSHeader header =
            new JWSHeader.Builder(JWSAlgorithm.ES256)
                .type(TYPE)
                .x509CertChain(List.of(Base64.encode(credentials.certificate().getEncoded())))
                .build();
        var signed = new JWSObject(header, new Payload(claims));
        signed.sign(new ECDSASigner((ECPrivateKey) credentials.key()));
        return signed.serialize();
      } catch (JOSEException | CertificateEncodingException e) {
        throw new TrustException("the key cannot sign: " + e.getMessage(), e);
      }
    }
  }

  /**
   * @param text may be hostile
   * @throws TrustException unless it is a signature of exactly this record
   */
  public static RecordSignature check(String text, RecordHead head, List<List<Object>> rows) {
    try {
      JWSObject signed = JWSObject.parse(text);
      List<X509Certificate> chain = X509CertChainUtils.parse(signed.getHeader().getX509CertChain());
      Map<String, Object> claims = signed.getPayload().toJSONObject();
      if (!TYPE.equals(signed.getHeader().getType())
          || claims == null
          || chain == null
          || chain.isEmpty()
          || !(chain.getFirst().getPublicKey() instanceof ECPublicKey key)
          || !signed.verify(new ECDSAVerifier(key))) {
        throw new TrustException("its signature is damaged or forged");
      }
      var hashes = new RowHashes();
      rows.forEach(hashes::add);
      if (!head.contentHash(hashes).equals(claims.get("content"))) {
        throw new TrustException("it has been changed since it was signed");
      }
      if (!Claims.of(chain.getFirst()).peers().contains(head.peer())) {
        throw new TrustException("it is signed by a node that does not speak for " + head.peer());
      }
      return new RecordSignature(
          chain.getFirst(),
          head.peer(),
          String.valueOf(claims.get("sub")),
          String.valueOf(claims.get("authorities")),
          byName(claims.get("epochs"), String::valueOf),
          claims.get("admitted") instanceof Number count ? count.longValue() : null,
          byName(claims.get("values"), parts -> parts instanceof Number n ? n.longValue() : 0L),
          wasPlaced(head.peer(), chain.getFirst(), claims.get("placement")));
    } catch (ParseException | JOSEException e) {
      throw new TrustException("its signature is damaged or forged", e);
    }
  }

  private static <T> Map<String, T> byName(@Nullable Object claim, Function<Object, T> reader) {
    var read = new TreeMap<String, T>();
    if (claim instanceof Map<?, ?> entries) {
      entries.forEach((name, value) -> read.put(String.valueOf(name), reader.apply(value)));
    }
    return read;
  }

  /** The authority vouches for it, unless the node only stood by. Then the owner must. */
  private static boolean wasPlaced(String peer, X509Certificate signer, @Nullable Object claim) {
    Standby standby = Standby.of(signer);
    return !standby.includes(peer)
        || (claim instanceof String text
            && Placement.read(text) instanceof Placement placement
            && placement.peer().equals(peer)
            && standby.isByOwner(placement)
            && placement.names(Keys.fingerprint(signer.getPublicKey())));
  }

  /** The name of the node that signed. */
  public String node() {
    return Claims.of(certificate).node();
  }
}
