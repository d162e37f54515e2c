package dev.semel.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.Digests;
import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The folder that {@code semel certs} fills. Each machine needs only some of its files. */
public final class Credentials {
  /**
   * A secret's file that is being written must lock nobody out, so a bad one withdraws nothing
   * until it has been read so many times in a row, a second apart.
   */
  public static final int BAD_READINGS = 5;

  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._~+/=-]{16,}");

  /** A token file that is missing, empty or malformed. */
  public static final class BadTokenFile extends IOException {
    private static final long serialVersionUID = 1;

    /** The lines that it does hold. */
    public final transient List<String> lines;

    BadTokenFile(String message, List<String> lines) {
      super(message);
      this.lines = lines;
    }
  }

  private final Path folder;
  private final LiveTls trust;

  /** The named token that the command line shows, if it shows one. */
  private final @Nullable String shownName;

  public Credentials(Path folder) {
    this(folder, null);
  }

  public Credentials(Path folder, @Nullable String shownName) {
    this.folder = folder;
    this.shownName = shownName;
    trust = new LiveTls(Tls.trusting(authority()));
  }

  public Path folder() {
    return folder;
  }

  /** For a node's connections to and from other nodes. */
  public Tls mutualTls(int node) throws IOException {
    return new Tls(present(authority()), present(certificate(node)), present(key(node)));
  }

  /** For a node's HTTP server, whose callers show a token instead of a certificate. */
  public Tls serverTls(int node) throws IOException {
    return Tls.serving(present(certificate(node)), present(key(node)));
  }

  /** For whoever calls a node's HTTP server. */
  public Tls clientTls() throws IOException {
    return Tls.trusting(present(authority()));
  }

  /** The same, shared by all of a node's callers, so that they follow a new authority. */
  public LiveTls trust() throws IOException {
    var _ = present(authority());
    return trust;
  }

  /** The one that a client shows, which is the first of {@link #clientTokens}. */
  public String clientToken() throws IOException {
    return clientTokens().getFirst();
  }

  public String operatorToken() throws IOException {
    return operatorTokens().getFirst();
  }

  public List<String> clientTokens() throws IOException {
    return tokens(clientTokenFile());
  }

  public List<String> operatorTokens() throws IOException {
    return tokens(operatorTokenFile());
  }

  /**
   * The digests by which a node knows the operator's tokens without holding them. Where {@code
   * operator.token} is present it decides, so that a stale {@code node.token} revives nothing.
   */
  public List<String> nodeTokens() throws IOException {
    return hasOnlyNodeTokens()
        ? tokens(nodeTokenFile())
        : operatorTokens().stream().map(Credentials::nodeTokenOf).toList();
  }

  /** Empty if the folder has no file of this name. */
  public List<String> namedTokens(String name) throws IOException {
    return Files.notExists(tokenFile(name)) ? List.of() : tokens(tokenFile(name));
  }

  /** What {@code semel} shows. */
  public String tokenOfUser() throws IOException {
    return shownName == null ? tokenToShow() : tokens(tokenFile(shownName)).getFirst();
  }

  /** What a node shows, and {@code semel} unless it is given a name. */
  public String tokenToShow() throws IOException {
    return hasOnlyNodeTokens() ? nodeTokens().getFirst() : operatorToken();
  }

  public boolean hasOnlyNodeTokens() {
    return Files.exists(nodeTokenFile()) && !hasOperatorTokens();
  }

  private boolean hasOperatorTokens() {
    return Files.exists(operatorTokenFile());
  }

  public static String nodeTokenOf(String operatorToken) {
    byte[] text = ("semel-node:" + operatorToken).getBytes(UTF_8);
    return HexFormat.of().formatHex(Digests.sha256().digest(text));
  }

  /** Empty if the folder has no such file, as one that release 1.0.0 filled does not. */
  public List<String> monitorTokens() throws IOException {
    return Files.notExists(monitorTokenFile()) ? List.of() : tokens(monitorTokenFile());
  }

  /** Empty if the folder has no such file. */
  public List<String> feedTokens() throws IOException {
    return Files.notExists(feedTokenFile()) ? List.of() : tokens(feedTokenFile());
  }

  /** The operator's token if it is here, since nodes may not have been given the feed's. */
  public String tokenForFeeds() throws IOException {
    return shownName != null || hasOperatorTokens()
        ? tokenOfUser()
        : tokens(feedTokenFile()).getFirst();
  }

  Path authority() {
    return folder.resolve("ca.pem");
  }

  Path authorityKey() {
    return folder.resolve("ca-key.pem");
  }

  Path certificate(int node) {
    return folder.resolve("node-" + node + ".pem");
  }

  Path key(int node) {
    return folder.resolve("node-" + node + "-key.pem");
  }

  Path tokenFile(String name) {
    return folder.resolve(name + ".token");
  }

  Path clientTokenFile() {
    return folder.resolve("client.token");
  }

  Path operatorTokenFile() {
    return folder.resolve("operator.token");
  }

  Path nodeTokenFile() {
    return folder.resolve("node.token");
  }

  Path feedTokenFile() {
    return folder.resolve("feed.token");
  }

  Path monitorTokenFile() {
    return folder.resolve("monitor.token");
  }

  /** The first certificate in a PEM file. */
  static X509Certificate read(Path file) throws IOException {
    return readAll(file).getFirst();
  }

  private static List<X509Certificate> readAll(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(present(file))) {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (all.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return all.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException e) {
      throw new IOException(file + " holds no certificate: " + e.getMessage(), e);
    }
  }

  private static List<String> tokens(Path file) throws IOException {
    if (Files.notExists(file)) {
      throw new BadTokenFile(file + " is missing; `semel certs` makes it", List.of());
    }
    List<String> tokens;
    try {
      tokens =
          TextFile.read(present(file))
              .lines()
              .map(String::strip)
              .filter(it -> !it.isEmpty())
              .toList();
    } catch (BadSetting notText) {
      throw new BadTokenFile(String.valueOf(notText.getMessage()), List.of());
    }
    if (tokens.isEmpty() || !tokens.stream().allMatch(TOKEN.asMatchPredicate())) {
      throw new BadTokenFile(
          file + " must hold one token a line: 16 or more of A-Z a-z 0-9 . _ ~ + / = -", tokens);
    }
    return tokens;
  }

  private static Path present(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(file + " is missing or unreadable; `semel certs` makes it");
    }
    return file;
  }
}
