package dev.semel.receiver;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A PostgreSQL server for one test class, on loopback. Its programs are found by pg_config. */
final class Postgres implements BeforeAllCallback, AfterAllCallback {
  private Path folder;
  private Path programs;
  private int port;
  private int databases;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    folder = Files.createTempDirectory("postgres-");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    programs = Path.of(run(List.of("pg_config", "--bindir")).strip());
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    asOwner("initdb", "-D", "data", "-U", "test", "-A", "trust", "--no-sync");
    start();
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    try {
      crash();
    } finally {
      run(List.of("rm", "-r", folder.toString()));
    }
  }

  /** Commits are asynchronous by default here, which the receiver has to override. */
  void start() throws Exception {
    String options =
        "-h 127.0.0.1 -p " + port + " -k '' -c synchronous_commit=off -c wal_writer_delay=10s";
    asOwner("pg_ctl", "start", "-w", "-D", "data", "-l", "log", "-o", options);
  }

  /** Stops without writing anything further. */
  void crash() throws Exception {
    asOwner("pg_ctl", "stop", "-w", "-D", "data", "-m", "immediate");
  }

  /** Creates a database and gives its URL. */
  String newDatabase() throws SQLException {
    String name = "test" + ++databases;
    try (Connection connection = DriverManager.getConnection(url("postgres"));
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name);
    }
    return url(name);
  }

  /** Runs a statement, and gives the first value of any result. */
  static String sql(Connection connection, String text) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(text)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      rows.next();
      return rows.getString(1);
    }
  }

  private String url(String database) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=test";
  }

  private void asOwner(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("runuser", "-u", "nobody", "--")); // PostgreSQL will not run as root.
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    run(command);
  }

  private String run(List<String> command) throws Exception {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output;
  }
}
