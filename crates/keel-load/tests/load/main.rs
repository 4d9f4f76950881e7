//! The generator and its judge, in memory and on a virtual clock, against a middlebox that is right or is wrong
//! on purpose.

mod nat;
mod parsed;
mod rig;

mod breaches;
mod cards;
mod correct;
mod demand;
mod division;
mod families;
mod files;
mod large_tables;
mod leaks;
mod limits;
mod real_nat;
mod survival;
mod traffic;
mod void;
