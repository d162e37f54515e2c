package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.JarSettings;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeploymentTest {
  private static final List<Jar> OLD = List.of(new Jar("old.jar", "0".repeat(64), 1));
  private static final List<Jar> NEW = List.of(new Jar("new.jar", "1".repeat(64), 1));

  @Test
  void theLogAndJsonKeepEmptySettingsApartFromNone() {
    Deployment unlogged = Deployment.NONE.next(OLD, null);
    Deployment empty = unlogged.withSettings(JarSettings.NONE);
    Deployment second = empty.next(NEW, fee("${env:FEE} ü"));
    Fields<GroupField> fields = Fields.none();
    for (Deployment each :
        List.of(unlogged, empty, second, second.rolledBack(), second.next(OLD, null))) {
      fields = each.addedTo(fields);
      assertThat(Deployment.of(fields)).isEqualTo(each);
      assertThat(StatusJson.read(StatusJson.write(each), Deployment.class)).isEqualTo(each);
    }
    assertThat(unlogged.addedTo(fields).bytes(GroupField.DEPLOYED_SETTINGS)).isEmpty();
  }

  @Test
  void loggedSettingsComeAfterNoneAndBeforeTheNextDeployment() {
    Deployment unlogged = Deployment.NONE.next(OLD, null);
    Deployment logged = unlogged.withSettings(JarSettings.NONE);
    Deployment other = unlogged.withSettings(fee("5"));
    assertThat(logged.comesAfter(unlogged)).isTrue();
    assertThat(unlogged.comesAfter(logged)).isFalse();
    assertThat(logged.comesAfter(other)).isNotEqualTo(other.comesAfter(logged));
    assertThat(unlogged.next(OLD, null).comesAfter(logged)).isTrue();
  }

  @Test
  void aRollbackUndoesTheLastChangeOfJarsOrSettingsHoweverOftenItIsRun() {
    Deployment changed =
        Deployment.NONE.next(OLD, fee("1")).next(NEW, fee("2")).next(NEW, fee("3"));
    Deployment back = changed.next(NEW, fee("3")).rolledBack().rolledBack();
    assertThat(back.jars()).isEqualTo(NEW);
    assertThat(back.settings()).isEqualTo(fee("2"));
    assertThat(back.firstSettings()).isEqualTo(fee("1").digest());
  }

  @Test
  void aRollbackToJarsThatLoggedNoSettingsIsRefused() {
    Deployment upgraded = Deployment.NONE.next(OLD, null).next(NEW, null).withSettings(fee("5"));
    assertThatThrownBy(upgraded::rolledBack).hasMessageContainingAll("old.jar", "--settings");
  }

  @Test
  void textThatTheLogWouldChangeIsRefused() {
    assertThatThrownBy(() -> fee("\ud800")).hasMessageContaining("settings.shop");
  }

  private static JarSettings fee(String value) {
    return new JarSettings(Map.of("shop", Map.of("fee", value)));
  }
}
