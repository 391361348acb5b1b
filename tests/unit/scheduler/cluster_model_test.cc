#include "scheduler/model/cluster_model.h"

#include <cmath>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using ClusterModelTest = ManualPolicyTest;

TEST_F(ClusterModelTest, OnlyConsecutiveOutliersMarkAWorkerAsSlow) {
  connect_worker(1);
  connect_worker(2);
  ClusterModel model(commands_->get_view());
  model.add_workers();
  model.advance_time(1);
  const auto add_sample = [&](double slowdown) {
    model.add_run_sample(0, {.value = std::log(slowdown / model.get_slowdown(0)), .precision = 100}, 0);
  };
  for (int index = 0; index < 10; ++index) add_sample(1);
  add_sample(10);
  EXPECT_LT(model.get_slowdown(0), 1.1);
  add_sample(1);
  add_sample(10);
  EXPECT_LT(model.get_slowdown(0), 1.1);
  add_sample(10);
  EXPECT_GT(model.get_slowdown(0), 3);
  EXPECT_GT(model.get_cpu_slowdown(0), 3);
}

}  // namespace
}  // namespace handoff
