BUILD_DIRECTORY ?= build

.PHONY: handoff
handoff: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target handoff

$(BUILD_DIRECTORY)/build.ninja:
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja
