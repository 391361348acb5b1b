// Parses TOML, and applies the overrides of --set to a job. Everything here throws JobError.
#pragma once

#include <rapidjson/document.h>
#include <toml++/toml.h>

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace handoff {

using TomlEntry = std::pair<std::string_view, const toml::node*>;

toml::table parse_toml(std::string_view text, const std::string& path);

// Parses KEY=VALUE. The source path of its nodes is the option, as in `--set priority=1`.
toml::table parse_override(std::string_view assignment);

// Replaces or adds the keys of `override_table`. A dotted key leaves the other members of its tables as they are.
void apply_override(toml::table override_table, toml::table* job);
// Likewise for the job's line in JSON Lines, which then refers to the strings of `override_table`.
void apply_override(const toml::table& override_table, rapidjson::Document* job);

// Returns FILE:LINE for a node of the file `path`, and the option for one of an override.
std::string locate_node(const toml::node& node, const std::string& path);

// toml::table sorts its keys; this returns them in the order of the file, followed by those that overrides added.
std::vector<TomlEntry> get_entries(const toml::table& table);

// The result refers to the strings of `node`. A date or a time becomes NaN, which no key accepts.
rapidjson::Value convert_to_json(const toml::node& node, rapidjson::MemoryPoolAllocator<>& allocator);

}  // namespace handoff
