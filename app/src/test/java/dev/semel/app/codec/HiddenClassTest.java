package dev.semel.app.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

/** No choice of a method may rest on the order in which this JVM lists them. */
class HiddenClassTest {
  @Test
  void anOverloadThatGeneratedCodeCannotCallIsPassedOver() {
    assertThat(HiddenClass.find(MethodHandles.class, "classData").getParameterCount()).isEqualTo(3);
  }

  @Test
  void twoThatItCanCallAreRefused() {
    assertThatThrownBy(() -> HiddenClass.find(Math.class, "abs"))
        .isInstanceOf(NoSuchMethodError.class);
  }
}
