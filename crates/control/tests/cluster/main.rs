//! Members, foremen and the controller together, over groups that simply do what they are told.

mod balance;
mod founding;
mod fuzz;
mod liveness;
mod model;
mod placement;
mod repairs;
mod restores;
mod setbacks;
mod spells;
mod uneven;
mod zones;
