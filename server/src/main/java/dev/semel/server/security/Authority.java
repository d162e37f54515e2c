package dev.semel.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Makes a cluster's credentials. A certificate or token that exists is never replaced, except that
 * the nodes' tokens follow the operator's.
 */
public final class Authority {
  private static final String SIGNATURE = "SHA256withECDSA";
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3650);
  private static final Duration NODE_LIFETIME = Duration.ofDays(825);

  /** A certificate is valid from this long ago, for machines whose clocks lag. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private final Credentials files;
  private final SecureRandom random = new SecureRandom();
  private final List<Path> made = new ArrayList<>();

  private Authority(Credentials files) {
    this.files = files;
  }

  /** Makes whatever these nodes and their clients still lack, and lists the new files. */
  public static List<Path> complete(Credentials files, List<NodeEntry> nodes)
      throws IOException, GeneralSecurityException {
    Authority authority = new Authority(files);
    Files.createDirectories(files.folder());
    if (!Files.exists(files.authority())) {
      authority.makeAuthority();
    }
    for (NodeEntry node : nodes) {
      if (!Files.exists(files.certificate(node.id()))) {
        authority.certify(node, hostsOf(node));
      } else if (Files.exists(files.authorityKey())) {
        authority.addMissingHosts(node);
      }
    }
    authority.makeTokenIfMissing(files.clientTokenFile());
    authority.makeTokenIfMissing(files.monitorTokenFile());
    authority.makeTokenIfMissing(files.feedTokenFile());
    // In a node's own folder, a new operator's token would set that node apart from the others.
    if (!files.hasOnlyNodeTokens() || Files.exists(files.authorityKey())) {
      authority.makeTokenIfMissing(files.operatorTokenFile());
      authority.deriveNodeTokens();
    }
    return List.copyOf(authority.made);
  }

  /** Makes the named tokens that are missing, and lists the new files. */
  public static List<Path> completeTokens(Credentials files, List<String> names)
      throws IOException {
    Authority authority = new Authority(files);
    for (String name : names) {
      authority.makeTokenIfMissing(files.tokenFile(name));
    }
    return List.copyOf(authority.made);
  }

  private void makeTokenIfMissing(Path file) throws IOException {
    if (!Files.exists(file)) {
      write(file, randomHex(32) + "\n", true);
    }
  }

  private void deriveNodeTokens() throws IOException {
    Path file = files.nodeTokenFile();
    String text = String.join("\n", files.nodeTokens()) + "\n";
    if (!Files.exists(file) || !TextFile.read(file).equals(text)) {
      write(file, text, true);
    }
  }

  private void makeAuthority() throws IOException, GeneralSecurityException {
    if (Files.exists(files.authorityKey())) {
      throw new IOException(
          files.authority() + " is missing although its key is there; copy it back from a node");
    }
    KeyPair keys = newKeys();
    X500Principal name = new X500Principal("CN=Semel cluster authority " + randomHex(4));
    X509v3CertificateBuilder certificate =
        certificate(name, name, keys.getPublic(), AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeKey(files.authorityKey(), keys.getPrivate());
    writeSigned(files.authority(), certificate, keys.getPrivate());
  }

  /** It keeps the former hosts, where a node with the same ID may still run. */
  private void addMissingHosts(NodeEntry node) throws IOException, GeneralSecurityException {
    var certificate = new JcaX509CertificateHolder(Credentials.read(files.certificate(node.id())));
    GeneralNames named =
        GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName);
    Set<GeneralName> hosts =
        new LinkedHashSet<>(named == null ? List.of() : List.of(named.getNames()));
    if (hosts.addAll(hostsOf(node))) {
      certify(node, hosts);
    }
  }

  private void certify(NodeEntry node, Collection<GeneralName> hosts)
      throws IOException, GeneralSecurityException {
    PrivateKey signer = readAuthorityKey();
    X509Certificate issuer = issuerWith(signer);
    KeyPair keys = newKeys();
    X500Principal name = new X500Principal("CN=Semel node " + node.id());
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder certificate =
        certificate(issuer.getSubjectX500Principal(), name, keys.getPublic(), NODE_LIFETIME)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(hosts.toArray(GeneralName[]::new)));
    writeKey(files.key(node.id()), keys.getPrivate());
    writeSigned(files.certificate(node.id()), certificate, signer);
  }

  /** Only the file's first authority signs, since any other is on its way in or out. */
  private X509Certificate issuerWith(PrivateKey key) throws IOException, GeneralSecurityException {
    X509Certificate authority = Credentials.read(files.authority());
    Signature proof = Signature.getInstance(SIGNATURE);
    proof.initSign(key);
    byte[] signed = proof.sign();
    proof.initVerify(authority.getPublicKey());
    if (!proof.verify(signed)) {
      throw new IOException(
          "%s is not the key of the first authority in %s; put that authority's key in its place"
              .formatted(files.authorityKey(), files.authority()));
    }
    return authority;
  }

  private static List<GeneralName> hostsOf(NodeEntry node) {
    return Stream.of(node.http(), node.peer())
        .map(Address::bareHost)
        .distinct()
        .map(
            host ->
                new GeneralName(
                    IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
        .toList();
  }

  private X509v3CertificateBuilder certificate(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, random),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.minus(BACKDATING).plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), random);
    return generator.generateKeyPair();
  }

  private PrivateKey readAuthorityKey() throws IOException {
    if (!Files.exists(files.authorityKey())) {
      throw new IOException(
          files.authorityKey() + " is missing; run this where the authority's key is kept");
    }
    try (Reader in = new StringReader(TextFile.read(files.authorityKey()))) {
      if (new PEMParser(in).readObject() instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
      throw new IOException(files.authorityKey() + " holds no unencrypted PKCS #8 key");
    }
  }

  private void writeSigned(Path file, X509v3CertificateBuilder certificate, PrivateKey signer)
      throws IOException, GeneralSecurityException {
    try {
      JcaContentSignerBuilder signature = new JcaContentSignerBuilder(SIGNATURE);
      write(
          file, pem("CERTIFICATE", certificate.build(signature.build(signer)).getEncoded()), false);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with " + files.authorityKey(), e);
    }
  }

  private void writeKey(Path file, PrivateKey key) throws IOException {
    write(file, pem("PRIVATE KEY", key.getEncoded()), true);
  }

  private void write(Path file, String text, boolean secret) throws IOException {
    String mode = secret ? "rw-------" : "rw-r--r--";
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    made.add(Files.writeString(file, text, US_ASCII));
  }

  private static String pem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private String randomHex(int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    return HexFormat.of().formatHex(value);
  }
}
